# `recover --accept-loss` makes a collected version visible

- **Found by:** a model-run tester.
- **Symptom:** The source lost the records of a version's deletion and collection. After `--accept-loss`, the version is `latest` without its blobs, and a publish
  on it inherits unreadable keys.
- **Cause:** A [lost deletion does not apply](accept-loss-applies-deletion-without-its-pin.md) unless the index names the collection, and the collector writes no index entry.
- **Fix:** None. `tidepool verify` reports the version, and a second deletion removes it. Not tried: writing the collection's index entry before the blobs are deleted.
- **Failed attempt:** The version of a lost deletion stayed deleted, with a pin `recovered-ID`, if one of its blobs did not exist. An unfinished restore lacks
  blobs too. A model-run tester found two regressions, so the attempt was reverted:
  - The collector audits only visible successors. With the incomplete one hidden, `gc` freed the last version that had all its blobs.
  - A version whose blob was restored after the recovery stayed deleted, even if it was the dataset's only one.
- **Rejected:** Applying the catalog's tombstone. A restored backup has the blobs of versions that the catalog has collected.
- **Tests:** `test_accept_loss_restores_no_collected_version`, which is expected to fail, `test_lost_deletion_frees_no_blob_of_an_unfinished_restore`,
  `test_lost_deletion_does_not_let_gc_free_the_last_complete_version` and `test_version_of_a_lost_deletion_is_readable_once_its_blobs_are_restored`.
- **Resolved** by [epoch ownership](../design/epoch-ownership.md): a collection has an index entry. If that is lost too, the version stays listed, and opens and commits on it
  are refused (`test_collected_version_without_any_trace_is_refused`).
