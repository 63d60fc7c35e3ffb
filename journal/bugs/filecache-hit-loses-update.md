# A `filecache::` hit lost an update

- **Found by** a model-run tester.
- **Symptom.** A value that derived from a copy which an earlier process had cached replaced a later change.
- **Cause.** A hit does not read the target, so no read was recorded.
- **Fix.** A hit records the `ETag` of its cache entry as the content that was read, which may be outdated.
- **Cost.** A process's first hit for a version number [asks for](filecache-hit-waits-for-metadata.md) the dataset's highest number.
- **Test.** `test_file_cache_hit_counts_as_a_read` in `test_fsspec_read_tracking.py`.
