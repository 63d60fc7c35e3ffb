# `recover --accept-loss` made a collected version visible

- **Found by:** a model-run tester.
- **Symptom:** The source lost the records of a version's deletion and collection. After `--accept-loss`, the version was `latest` without its blobs, and a publish
  on it inherited unreadable keys.
- **Cause:** A [lost deletion does not apply](bug-accept-loss-applies-deletion-without-its-pin.md) unless the index names the collection, and the collector writes no index entry.
- **Fix:** The recovery checks the blobs of a version whose deletion is lost. If one does not exist, the version stays deleted. It gets a pin `recovered-ID`,
  because an unfinished restore lacks blobs too, and may have lost the version's own pin.
- **Rejected:** Applying the catalog's tombstone. A restored backup has the blobs of versions that the catalog has collected.
- **Cost:** A manifest walk for each lost deletion, and a pin to release. If the check fails with another error than `not_found`, the version is visible again.
- **Test:** `test_accept_loss_restores_no_collected_version` and `test_lost_deletion_frees_no_blob_of_an_unfinished_restore`.
