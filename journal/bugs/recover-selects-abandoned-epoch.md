# `recover` selected an abandoned epoch of an incremental backup

- **Found by:** a model-run tester's reading of the code.
- **Symptom:** An early snapshot was restored, and the backups continued into the same destination. After the restore of that backup,
  `recover` omitted every version since the first restore, and `gc` would free their blobs.
- **Cause:** Epoch numbers continue from the restored source, so the destination kept a higher epoch of the abandoned history.
- **Fix:** Both histories leave an index under the same epoch number. `recover` refuses such a source unless the catalog has its highest epoch,
  and a successful one deletes the other index's `complete` entry.
- **A gap in the procedure:** A model-run tester deleted the abandoned epochs, and `recover` succeeded. The abandoned roster's
  higher epoch number then outdated the new catalog. `recover` now refuses that roster and names it, and `--accept-loss` lowers its number.
- **Rejected:** Choosing by the versions' times trusts the clocks, and misses a history with only pins and deletions.
- **Cost:** `recover` lists the indexes of all epochs. It also refuses a mixed backup whose highest epoch is the right one. Epochs that
  e71df29 or an earlier release has ended have no index, and are not detected.
- **Tests:** `BackupWithTwoHistoriesIsRefusedUntilOneIsDeleted`, `RosterOfAnAbandonedEpochIsRefusedUntilItIsDeletedOrAccepted` and
  `AcceptedLossEndsTheRefusalOfTwoHistories`.
- **Resolved:** [A recovery merges epochs](../design/recovery-merges-epochs.md), and no longer selects one.
