# `recover` applies a damaged record from before the upgrade

- **Found by:** the model-run tester `restores`.
- **Symptom:** A flipped bit changed the count from 5 to 1 in a retention record that e71df29 had stored.
  `recover` on an intact catalog exited with 0, and four of five versions were deleted and freed.
- **Cause:** `VerifyRecordChecksum` accepts a record that has no checksum. The upgrade adds none, and
  `PrepareRecovery` does not compare the record with the catalog.
- **Fix:** Open. No fix was attempted.
- **Test:** `test_recover_does_not_apply_damaged_record_without_checksum` in `test_recovery_open_issues.py`,
  which is expected to fail. It removes the checksum from a current record.
