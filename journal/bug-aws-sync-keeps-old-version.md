# `aws s3 sync` mixed two versions

- **Found by:** the model-run tester `gateway`.
- **Symptom:** `aws s3 sync` of version 1 and then 2 into one directory kept version 1's shards of equal size.
- **Cause:** The AWS CLI skips a download if the sizes are equal and the local file is not newer.
- **Fix:** The CLI names the command in `User-Agent`. The gateway refuses it a page with an object that has other content of equal
  size in some version, or that cannot be compared with every version.
- **Failed attempt:** Listing such objects with ever earlier dates made every `sync` exact, but [broke later
  copies](bug-backdated-sync-mixes-exported-copy.md).
- **Rejected:** With `--exact-timestamps`, versions of one second look equal.
- **Cost:** The refusal also hits a `sync` into an empty directory, and can come after earlier pages were downloaded. `sync` needs
  the metadata service, and pins the dataset's versions for `--pin-timeout`.
- **Test:** `test_directory_copies.py::test_aws_sync_is_refused_for_other_content_of_equal_size`, and
  `test_aws_sync_fills_an_empty_directory`, which is expected to fail.
