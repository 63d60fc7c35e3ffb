# `simplecache::` with `compression` served a prefix

- **Found by** a model-run tester.
- **Symptom.** After a reader was killed, the next one got 5 of 48 MiB of a numbered path, without an error.
- **Cause.** The layer decompresses into the final name, and only paths without a number had the atomic download.
- **Fix.** Every copy is downloaded under a temporary name.
- **Cost.** None.
- **Test.** `test_failed_decompression_leaves_no_copy` in `test_fsspec_versions.py`.
