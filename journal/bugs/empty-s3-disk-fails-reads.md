# Reads and commits failed at once while an S3 store ran on an empty disk

- **Found by:** a model-run tester of the core.
- **Symptom:** MinIO restarted before its disk was mounted, and on the right disk 5 s later. An uncached read and a commit failed
  within 0.2 s with `invalid_argument`. With the other sources, they wait for the right disk.
- **Cause:** Such a store lacks the bucket. `NoSuchBucket` counts as a configuration error, and only a missing object started the
  identity check.
- **Fix:** Once a process knows the source's identity, a read or write that the store rejects as invalid also starts that check. On a
  mismatch it is retried. After a match it is repeated once, because the right disk may have returned in between.
- **Cost:** A client whose S3 endpoint lacks the bucket gets its error after 30 s, as `unavailable`, as it does for a wrong prefix. Any
  other rejected request is sent twice.
- **Limit:** A store that keeps its users on that disk refuses their keys too. That equals a revocation, and gives `permission_denied`.
- **Regression:** At first that error had only the identity check's message, without `NoSuchBucket`. It now has the store's rejection too.
- **Tests:** `test_calls_wait_for_a_store_that_has_restarted_on_an_empty_disk`, `test_read_error_names_a_missing_bucket` and
  `test_write_error_names_a_missing_bucket`.
