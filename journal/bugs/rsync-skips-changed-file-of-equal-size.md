# rsync skips a changed file of equal size

- **Found by** a model-run tester.
- **Symptom.** The documented call kept an earlier step's weights.
- **Cause.** fsspec compares sizes by default.
- **Fix.** `rsync` normalizes both URLs in its caller's thread. The file system marks them there, and lists sizes that compare the
  contents when they are equal. It also sets the default of `on_error` to `raise`. The first attempt changed only the manual.
- **Cost.** Files of equal size are read on both sides, unless both are in Tidepool. It depends on the names of `rsync`'s
  variables.
- **Test.** The `test_default_rsync_*` tests in `test_fsspec_versions.py`.
