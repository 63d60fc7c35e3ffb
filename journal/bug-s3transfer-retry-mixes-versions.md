# The retry of an explicit `S3Transfer` mixes two versions (open)

- **Found by:** the model-run tester `tguards`.
- **Symptom:** `S3Transfer(client).download_file` of `latest/KEY` gave bytes of two versions after a broken connection.
- **Cause:** Only the client's own download methods report the feature by which the gateway [recognizes a
  retry](bug-gateway-retried-download-mixes-versions.md).
- **Not fixed:** Without it, the requests are a HEAD and two GETs, like those of a program that polls `latest` with `get_object`
  and must get the new content.
- **Test:** `test_s3_clients.py::test_retried_download_of_a_transfer_object_has_one_version`, which is expected to fail.
