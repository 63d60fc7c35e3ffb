# `recover --accept-loss` applied an indexed deletion without the pin or commit before it

- **Found by:** a model-run tester, in the first fix of [a superseded record](accept-loss-applies-superseded-record.md). No release had it.
- **Symptom:** A backup copied the records, then a version was pinned and deleted, and then the backup copied the index. After the restore, `gc` freed
  that version, which was intact in the backup. A publish whose retention deleted a version had the same effect, and so had a pin and the release of another.
- **Cause:** An index entry can replace the record of a deletion or release, but not that of a commit or pin. So only the destructive half of the lost changes applied.
- **Fix:** A deletion or release applies only with its record. The dataset of a lost deletion gets `--keep all`, because the version that is visible again would
  otherwise displace a retained one. An indexed collection still applies, because its blobs may be deleted.
- **Rejected:** Applying the entries if the index names no lost commit or pin. The index may lack that entry too, as after a full source or an overlapping copy.
- **Cost:** The operator repeats the deletion or release, and sets the retention again.
- **Test:** `test_accept_loss_frees_no_version_of_a_lost_pin`, `test_accept_loss_applies_no_deletion_of_a_lost_commit` and
  `test_version_of_a_lost_deletion_does_not_displace_a_retained_one`.
