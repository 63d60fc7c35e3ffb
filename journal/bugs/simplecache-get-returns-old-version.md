# A reused simplecache layer kept its first version

- **Found by** a model-run tester.
- **Symptom.** `get`, `read_bytes` and listings missed changes of `latest`.
- **Cause.** fsspec reuses the layer, and with it the target's view.
- **Fix.** The layer's instance cache returns a copy with a new target.
- **Cost.** It depends on fsspec's private `_cache`.
- **Test.** `test_each_simple_cache_request_reads_one_version` in `test_fsspec_versions.py`.
