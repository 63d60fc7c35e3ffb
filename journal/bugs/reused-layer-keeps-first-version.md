# `dir://` and `filecache::` kept their first version

- **Found by** a model-run tester.
- **Symptom.** A `dir://` URL, and `get` or `read_bytes` of `filecache::`, missed changes of `latest`.
- **Cause.** fsspec reuses a layer with equal options, and with it the target's view. Only [`simplecache::`](simplecache-get-returns-old-version.md)
  got a new target.
- **Fix.** Each reusable layer whose options create a Tidepool instance, at any depth, gets a new target for each request. Its pickle
  includes the target.
- **Regression.** `filecache::` without `check_files` then combined a new listing with old copies, and a table had rows twice. It now
  compares each hit without a version number with the instance's view.
- **Cost.** Each request resolves `latest`, so such a hit needs the metadata service.
- **Test.** `test_each_request_of_a_layer_has_its_own_version` and the `test_default_file_cache_*` tests in `test_fsspec_versions.py`.
