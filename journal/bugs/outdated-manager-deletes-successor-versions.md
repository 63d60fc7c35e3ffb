# A replaced manager applied its retention to its successor's versions

- **Found by:** A model-run tester, before the manager's release.
- **Symptom:** A paused job with `retain_count=1` resumed and closed. Three versions of its successor, which keeps 10, were deleted.
- **Cause:** The pending count was an unconditional `set_retention`, and the rank's only check answered from its cached job record.
- **Fix:** The request names the job's version, and the catalog refuses it in the same transaction if a later checkpoint exists.
- **Rejected:** A fresh listing before the call, since the pause can follow it. The setting's sequence number, which a successor without `retain_count` does not change.
- **Cost:** One field in the request.
- **Test:** `test_replaced_manager_does_not_apply_its_retention`.
