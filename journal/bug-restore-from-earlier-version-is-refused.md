# A restore from an earlier version is refused

- **Found by** the model-run tester `filesystem`.
- **Symptom.** `rsync` from an earlier version, `cp` after reading its file, and a merge of both contents raise `ConflictError`.
  By default `rsync` ignores the error.
- **Cause.** The write expects the earlier version's content in `latest`.
- **Status.** Open. Read the latest file and `cp` over it through one new instance.
- **Test.** `test_restore_from_earlier_version` in `test_fsspec_open_issues.py`, expected to fail.
