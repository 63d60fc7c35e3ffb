# One simplecache layer mixed versions

- **Found by** a model-run tester.
- **Symptom.** Files of one listing came from different versions.
- **Cause.** The [first fix](simplecache-returns-stale-bytes.md) resolved `latest` for each file.
- **Fix.** A copy is compared with the instance's view.
- **Cost.** Layers at different versions replace each other's copies in a shared directory, which is not ordered against another
  layer's `open`.
- **Test.** `test_each_simple_cache_request_reads_one_version` in `test_fsspec_versions.py`.
