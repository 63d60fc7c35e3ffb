# `status` stays healthy after a source server's certificate expires (open)

- **Found by:** a model-run reading of [diagnosis](diagnosis.md), which admitted it.
- **Symptom:** After the expiry, `verify` fails in its handshake, and `status` exits with 0.
- **Cause:** The metadata nodes check the source over established connections, whose certificates are not verified again.
- **Not fixed:** `status` would need each server's expiration time, which takes new fields in three protocols. `doctor` and the
  alert rules warn beforehand. Nothing checks etcd's certificates.
- **Test:** `test_service_limits.py::test_status_fails_after_the_source_certificate_expires`, expected to fail. It is not strict,
  because a metadata node may reconnect.
