# The manual's download example mixed two versions

- **Found by:** the model-run tester `gateway`.
- **Symptom:** `aws s3 sync` of version 1 and then 2 into one directory kept version 1's shards of equal size.
- **Cause:** The AWS CLI skips a download if the sizes are equal and the local file is older. It does that with any store, and the
  gateway cannot prevent it.
- **Fix:** The example uses `cp --recursive`, and the page says what `sync` does.
- **Rejected:** `--exact-timestamps`, with which versions of one second still look equal.
- **Cost:** A repeated download copies every object.
- **Test:** `test_directory_copies.py::test_documented_download_replaces_an_earlier_version` runs the example.
