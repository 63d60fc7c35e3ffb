# With fsspec 2026.7, a cache's second request was stale or crashed

- **Found by** a model-run tester.
- **Symptom.** The second URL of `simplecache::` or `filecache::` returned the first request's `latest`. With the
  [templates](cache-layer-keeps-first-pin.md), it raised `AttributeError`.
- **Cause.** That release reads its instance cache with `get`, which the replacement dictionary did not override. The test environment
  has 2026.6, the upper bound of `datasets`.
- **Fix.** `get` is overridden too.
- **Cost.** The `[fsspec]` extra accepts only the tested range of releases, since another may change such internals again.
- **Test.** `test_second_request_of_a_cache_resolves_latest` in `test_fsspec_versions.py`, which emulates that lookup.
