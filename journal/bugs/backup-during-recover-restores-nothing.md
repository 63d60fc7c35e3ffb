# A backup that was taken during `recover` restored no version

- **Found by:** a model-run tester.
- **Symptom:** `recover` succeeded with no versions, and `gc` freed every blob.
- **Cause:** The backup had the new epoch's record but not its directory.
- **Fix:** The [catalog](recover-during-restore-loses-older-versions.md) and the [index](recover-during-restore-loses-late-records.md)
  show the missing records, so `recover` refuses. The manual says how to use the previous epoch.
- **Cost:** A refusal.
- **Tests:** `test_previous_epoch_restores_a_backup_that_was_taken_during_a_recovery` in `test_partial_restore.py`.
- **Resolved:** [A recovery merges epochs](../design/recovery-merges-epochs.md), and no longer selects one.
