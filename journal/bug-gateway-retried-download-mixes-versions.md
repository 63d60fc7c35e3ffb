# A retried boto3 download of `latest` mixes two versions

- **Found by:** the model-run tester `connectors`.
- **Symptom:** A connection broke during `download_file` of an object below 8 MiB, after a shorter one was published. The file had
  the new bytes, followed by old ones.
- **Cause:** boto3 repeats its GET without `Range` or `If-Match`, writes from offset 0 again, and does not truncate the file.
- **Fix:** None. The repeated request equals a new client's, which must get the newest version. The gateway need not even notice
  the first failure: a proxy or the kernel may have accepted the whole response. Refusing every GET of an object that was ever
  longer would end the ordinary use of `latest`.
- **Cost:** None.
- **Test:** `test_s3_clients.py::test_retried_download_of_latest_has_one_version`, which is expected to fail.
