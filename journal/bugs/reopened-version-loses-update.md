# A reopened version lost an update

- **Found by** a model-run tester.
- **Symptom.** After two opens of `latest`, a write erased a change made since then.
- **Cause.** Only the first `Version` kept the record that its number came from `latest`.
- **Fix.** Every such `Version` keeps it.
- **Cost.** None.
- **Test.** `test_reopened_latest_version_hides_no_change` in `test_fsspec_read_tracking.py`.
