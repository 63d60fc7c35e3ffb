# Diverged epochs are not refused if their own records have equal ids

- **Found by:** a model-run tester.
- **Symptom:** `recover` read an unfinished restore that lacked some records and their index entries. Epoch 2 confirmed `--keep all` with the sequence number of
  a late `--keep 2`. The restore finished, and epoch 2's record was lost. `--accept-loss` uses epoch 1 without a message, and the next publish deletes a version.
  If epoch 2 has [reused a version number](known-c2-restore-reuses-version-number.md), its confirmed version is lost, and that number reads epoch 1's bytes.
- **Cause:** `CheckHasNoNewRecord` compares the dataset, kind and id of the records, and not their content.
- **Fix:** None. With the epoch record restored from a backup, `recover` uses epoch 2. Not tried: comparing the values of the highest retention records, and the
  attempts of versions with one number. A `--keep all` that a recovery generates also reuses a sequence number.
- **Test:** `test_accept_loss_discards_no_retention_setting_with_a_reused_sequence`, which is expected to fail. It does not cover the reused version number.
- **Resolved:** [A recovery merges epochs](../design/recovery-merges-epochs.md), and no longer selects one.
