# `status` stayed healthy after a source server's certificate expired

- **Found by:** a model-run reading of [diagnosis](../design/diagnosis.md), which admitted it.
- **Symptom:** After the expiry, `verify` failed in its handshake, and `status` exited with 0.
- **Cause:** The metadata nodes checked the source over established connections, whose certificates are not verified again.
- **Fix:** For each status, the metadata node makes a new handshake with every source server, and reports a refusal.
- **Rejected:** Closing connections at the expiry would also stop the jobs that still run.
- **Cost:** One handshake for each endpoint and status. etcd's certificates are still not checked.
- **Test:** `test_service_limits.py::test_status_fails_after_the_source_certificate_expires`.
