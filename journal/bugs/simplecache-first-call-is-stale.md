# A process's first `simplecache::` call returned an earlier version

- **Found by** a model-run tester.
- **Symptom.** `open_files` with a list returned one file's old content beside another's new one.
- **Cause.** The name mapper was wrapped when the layer first called the target, and `open_many` looks for its copies before that.
- **Fix.** The layer's own methods wrap the mapper.
- **Cost.** Three methods of fsspec's class are wrapped.
- **Test.** `test_first_call_of_a_simple_cache_detects_changes` in `test_fsspec_versions.py`.
