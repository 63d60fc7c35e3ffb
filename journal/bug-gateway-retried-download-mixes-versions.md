# A retried boto3 download of `latest` mixed two versions

- **Found by:** the model-run tester `connectors`.
- **Symptom:** A connection broke during `download_file` of an object below 8 MiB, after a shorter one was published. The file had
  the new bytes, followed by old ones. MinIO gives the same file.
- **Cause:** boto3 repeats its GET without `Range` or `If-Match`, writes from offset 0 again, and does not truncate the file.
- **Fix:** The transfer manager names itself in `User-Agent`, and sends one HEAD for each download. The gateway counts these for
  each key, so a surplus GET is a retry. That gets 409, unless all of the key's downloads in the last 10 minutes had this content,
  or `latest` is older than that.
- **Rejected:** Refusing every GET of an object that was ever longer ends the ordinary use of `latest`. Watching for broken
  responses misses those that a proxy or the kernel has accepted. With 412, boto3 hides the message.
- **Cost:** About 200 bytes for each such key, for 10 minutes. A GET whose HEAD went to another gateway can be refused.
- **Limit:** A retry passes for a first GET if it arrives between another download's HEAD and GET of that key. A client that does
  not report the feature is not recognized. A version number has neither limit.
- **Test:** `test_s3_clients.py::test_retried_download_of_a_changed_latest_fails` and
  `test_retried_download_of_an_unchanged_object_succeeds`.
