# A pin that a recovery has generated makes two epochs count as diverged

- **Found by:** a model-run tester, as a regression of [the refusal of diverged epochs](lost-epoch-record-discards-own-changes.md).
- **Symptom:** `recover --accept-loss` read an unfinished restore that lacked a pin's record, and generated a pin `recovered-ID`. The operator finished the restore
  and deleted epoch 2's record. The next `--accept-loss` exits with 5, although epoch 1 has every confirmed change.
- **Cause:** `CheckHasNoNewRecord` counts the generated pin as a record that only epoch 2 has.
- **Fix:** None. After epoch 2's record directory is moved out of the source, the recovery restores every version and the original pin. Not tried: skipping pins
  with a generated id.
- **Test:** `test_recovered_pin_does_not_prevent_the_use_of_the_previous_epoch`, which is expected to fail.
- **Resolved:** [A recovery merges epochs](../design/recovery-merges-epochs.md), and no longer selects one.
