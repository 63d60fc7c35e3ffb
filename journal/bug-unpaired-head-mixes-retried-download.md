# Another client's HEAD hid the retry of a download

- **Found by:** the model-run tester `tguards`.
- **Symptom:** After an `aws s3 cp --dryrun`, a retried boto3 download of that key through `latest` mixed two versions.
- **Cause:** The gateway counted the HEAD requests of all clients together, and an unused one did not expire.
- **Fix:** A HEAD admits a GET only from the same host and `User-Agent`, within 30 s. Equal clients of one host remain
  indistinguishable, because a connection pool can send the GET on another connection.
- **Cost:** A GET that is over 30 s late can be refused after a publish.
- **Test:** `test_s3_clients.py::test_retry_does_not_use_the_head_of_another_client`.
