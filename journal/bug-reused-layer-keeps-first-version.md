# `dir://` and `filecache::` kept their first version

- **Found by** a model-run tester.
- **Symptom.** A `dir://` URL, and `get` or `read_bytes` of `filecache::`, missed changes of `latest`.
- **Cause.** fsspec reuses a layer with equal options, and with it the target's view. Only [`simplecache::`](bug-simplecache-get-returns-old-version.md)
  got a new target.
- **Fix.** Each reusable layer whose options create a Tidepool instance, at any depth, gets a new target for each request. Its pickle
  includes the target.
- **Cost.** Each request resolves `latest`.
- **Test.** `test_each_request_of_a_layer_has_its_own_version` in `test_fsspec_versions.py`.
