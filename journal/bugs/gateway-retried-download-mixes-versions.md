# A retried boto3 download of `latest` mixes two versions (no fix)

- **Found by:** a model-run tester.
- **Symptom:** A connection broke during `download_file` of an object below 8 MiB, after a shorter one was published. The file had
  the new bytes, followed by old ones. MinIO gives a mixed file too.
- **Cause:** boto3 repeats its GET without `Range` or `If-Match`, writes from offset 0 again, and does not truncate the file.
- **Failed attempt:** A download sends one HEAD, and `download_file` reports a feature in `User-Agent`. a00a2ba took a surplus GET
  for a retry, and refused it if the content could have changed. That stopped this case. A model-run tester then mixed
  versions with an explicit `S3Transfer`, which omits the feature, and after another client's unused HEAD. 4f149fa paired HEADs by
  host and `User-Agent`, which stopped the latter. It was removed, because behind a load balancer an ordinary GET also lacks its
  HEAD and would be refused.
- **No exact rule exists:** The retry equals the GET of a program that polls `latest`, which must get the newest version. The
  gateway need not even notice the first failure: a proxy or the kernel may have accepted the whole response.
  No successful answer can repair the file: s3transfer 0.19 compares neither the ETag nor the length with those of its HEAD, a
  checksum header covers only its own response, and only a body of the old length would overwrite the old bytes.
- **Option, not built:** Refuse a plain GET of `latest` if an earlier version has a longer object. That needs no state and is safe,
  but from the first time that a status file or an index shrinks, no client could read it through `latest`.
- **Closed by a control:** `test_latest_downloads.py::test_retried_download_mixes_contents_as_on_minio` gets the same bytes from MinIO
  with an overwritten key. [gateway-requests.md](../design/gateway-requests.md) says why no refusal was built.
