# The gateway listed a draft name as empty

- **Found by:** a model-run tester.
- **Symptom:** `rclone sync` and `aws s3 sync --delete` of `s3://model/step-100/` exited 0 and deleted every local file.
- **Cause:** Only a first segment that parsed as a version number could give 404.
- **Fix:** Every prefix `SEGMENT/` that names no version gives 404.
- **Cost:** The listing model in `test_protocol.py` expected an empty page for `other/`. That prefix moved to the test below.
- **Test:** `test_protocol.py::test_listing_a_deleted_or_unpublished_version_fails`.
