# False dates for `aws s3 sync` mixed versions in a later copy

- **Found by:** the model-run tester `tguards`.
- **Symptom:** A `sync` from the downloaded directory to a bucket skipped the changed files of equal size.
- **Cause:** The first [fix for `sync`](bug-aws-sync-keeps-old-version.md) gave those files an early date, to force their
  download.
- **Fix:** Listings have the true date, and the gateway refuses an ambiguous `sync`.
- **Cost:** That refusal.
- **Test:** `test_directory_copies.py::test_aws_sync_is_refused_for_other_content_of_equal_size`.
