# A freed layer closed its archive, duplicated copies and reloaded entries

- **Found by** a model-run tester, as regressions of the attempt to [release a layer's pin](cache-layer-keeps-first-pin.md).
- **Symptoms and causes.** fsspec's instance cache no longer held a layer's target.

  | Symptom | Cause |
  |---|---|
  | A layer's second request on one file object listed an empty tar, or raised for a zip | It opened another archive at the file's current offset, or after the first had closed the file |
  | A member from `dir://` raised `ValueError` after a garbage collection | The archive's finalizer closed it |
  | A cache above a new, equal `dir://` layer kept one copy of the data for each request | The weak reference expired, so each request got a new temporary directory |
  | After 10 s, each request of `filecache` with `fs=` parsed all entries | Each request got a copy of the first one's reload time |

- **Fix.** That attempt is reverted.
- **Cost.** A cached layer keeps its pins again.
- **Test.** `test_second_request_of_a_layer_lists_an_archive_file_object`, `test_open_member_outlives_its_directory_layer`,
  `test_cache_above_equal_directory_layers_reuses_its_storage` and `test_requests_of_a_file_cache_share_the_reload_time` in
  `test_fsspec_versions.py`.
