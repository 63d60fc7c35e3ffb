# The remedy for a damaged epoch record discarded that epoch

- **Found by:** a model-run tester.
- **Symptom:** One bit of the highest `control/epochs/NUMBER` flipped. The operator deleted it and passed `--accept-loss`, as for any record. `recover`
  used the previous epoch, and `gc` freed every version since. In the first epoch, `recover` refused the source.
- **Cause:** Only that record named the epoch's directory for a recovery.
- **Fix:** `--accept-loss` writes the record again. The index has its number and id. The other fields are in the catalog, or follow from the
  endpoint's identity and a version's attempt id.
- **Not restored:** An epoch that lacks a record of its predecessor, as in a backup that overlapped a recovery, and one in a source with two
  histories. For those, the deletion of the record is the documented way to select the previous epoch.
- **Cost:** Further listings, only with `--accept-loss`.
- **Test:** `test_accept_loss_restores_a_lost_epoch_record`.
- **Resolved:** [A recovery merges epochs](../design/recovery-merges-epochs.md), and no longer selects one.
