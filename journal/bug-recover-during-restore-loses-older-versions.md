# `recover` during a restore drops older versions

- **Found by:** the model-run tester `restores`.
- **Symptom:** `recover` ran on an intact catalog before a restore had copied a dataset's records. It exited
  with 0 and omitted the version. A second run after the restore did not find it, and `gc` freed its blobs.
  This needs an earlier recovery since the commit, or many later commits (seen with 520).
- **Cause:** `CheckNoRecordIsMissing` skips a version whose stamp belongs to an earlier epoch, or was deleted
  by `ReplaceOldStamps`.
- **Fix:** Open. No fix was attempted.
- **Test:** `test_recover_during_restore_keeps_version_of_earlier_epoch` in `test_recovery_open_issues.py`,
  which is expected to fail. The variant with many commits has no test.
