# With fsspec 2025.2, `filecache::` was stale, and a refused write removed the wrong paths

- **Found by** a model-run review that ran the fsspec tests with that release.
- **Symptom.** `filecache::` returned an earlier version, and its hits did not count as reads. A write through a cache raised
  `IsADirectoryError` instead of the refusal.
- **Cause.** There a cache's `protocol` is its target's, so the hooks did not recognize the layer. Its upload passes a string instead
  of a list, and the eviction treated each character as a path.
- **Fix.** The hooks read the class's `protocol`, and the eviction accepts a string. It runs only below the layer's uploading methods:
  with any release, it had also removed the sources of a program's own refused `put` of a list below a cache's read.
- **Cost.** None.
- **Test.** `test_file_cache_with_its_target_protocol_detects_changes` and `test_refused_put_during_a_cache_read_keeps_its_source` in
  `test_fsspec_versions.py`. With 2025.2, also `test_write_through_a_cache_is_refused` in `test_fsspec_conflicts.py`.
