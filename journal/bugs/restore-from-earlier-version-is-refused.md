# A restore from an earlier version is refused

- **Found by** a model-run tester.
- **Symptom.** `rsync` from an earlier version, `cp` after reading its file, and a merge of both contents raise `ConflictError`.
  By default `rsync` ignores the error.
- **Cause.** The write expects the earlier version's content in `latest`.
- **Fix.** The rule for [a resume](resume-from-earlier-version-cannot-save.md). `rsync` also [raises by
  default](rsync-skips-changed-file-of-equal-size.md).
- **Cost.** As there.
- **Test.** `test_restore_from_earlier_version` in `test_fsspec_read_tracking.py`.
