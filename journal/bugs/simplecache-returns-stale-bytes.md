# simplecache returned stale bytes

- **Found by** a model-run review of the manual's exceptions.
- **Symptom.** `simplecache::` over `latest` kept returning a file's first content.
- **Cause.** The layer serves any local copy that exists.
- **Fix.** The layer's name mapper is wrapped. Before a lookup of a path without a number, it compares the file's ETag with an
  extended attribute of the copy, and replaces the copy atomically. Names that include the ETag were rejected: they break
  `same_names=True`, and a commit between two lookups fails an `open`.
- **Cost.** A directory without extended attributes downloads on each lookup.
- **Test.** The `test_simple_cache_*` tests in `test_fsspec_versions.py`.
