# `simplecache::` above an archive served the prefix of a failed download

- **Found by** a model-run check of the caches with the `zstandard` package.
- **Symptom.** A tar archive cannot seek backwards in a `zstandard` stream, so the first read of a member raised. The second returned an
  empty file. Any other error during a download had the same effect, also above `dir://` with `compression`.
- **Cause.** Only a cache directly above Tidepool created its copies by a rename. Above another layer, fsspec wrote them in place.
- **Fix.** The name mapper downloads a missing copy to a temporary name and renames it.
- **Cost.** None. A copy that an earlier release has truncated is not detected.
- **Test.** `test_failed_download_through_a_layer_leaves_no_copy` and `test_unreadable_member_leaves_no_copy` in
  `test_fsspec_versions.py`.
