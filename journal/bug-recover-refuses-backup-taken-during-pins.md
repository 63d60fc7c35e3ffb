# `recover` refuses a backup of two endpoints that overlapped named pins (open)

- **Found by:** the model-run tester `tcopies`, as a regression of the check for another cluster's endpoint.
- **Symptom:** Two pins were created between the copies of the endpoints. After the restore with an empty etcd, `recover` exits with 5.
- **Cause:** The second endpoint has later stamps than the first, which `HasUnknownStamps` takes for another cluster's changes.
- **Fix:** None. A staging copy that lists an endpoint of a stopped original shows the same stamps, and accepting that one loses the
  original's blobs. `--accept-loss` recovers the backup, but also disables the checks for missing records.
- **Test:** `test_backup_of_two_endpoints_that_overlaps_pins_is_recovered` in `test_source_identity.py`, which is expected to fail.
