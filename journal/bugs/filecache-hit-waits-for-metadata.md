# A `filecache::` hit by version number waited for `metadata_timeout`

- **Found by** a model-run tester.
- **Symptom.** Without the metadata service, a process's first hit for each version took 30 s.
- **Cause.** Since a hit [counts as a read](filecache-hit-loses-update.md), it asks for the dataset's highest number.
- **Fix.** It waits 3 s for that number. Without it, a write expects the copy's content.
- **Cost.** After such a timeout, restoring a file from that version raises `ConflictError` until it is read from `latest`. A hit after
  the main thread has ended still waits for `metadata_timeout`, because no thread can start.
- **Test.** `test_numbered_file_cache_hit_does_not_wait_for_the_service` in `test_fsspec_read_tracking.py`.
