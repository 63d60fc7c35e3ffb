# The previous epoch lists a version that its successor has collected

- **Found by:** a model-run tester.
- **Symptom:** Epoch 2 collected an inherited version, and the source lost its epoch record and another of its records. `recover --accept-loss` uses epoch 1,
  where that version is `latest` without its blobs.
- **Loss:** If epoch 2 also has a version of its own, [the recovery is refused](lost-epoch-record-discards-own-changes.md), and the error offers epoch 1 without
  a warning. After that selection, `gc` frees epoch 2's version, which may be the only readable one. Selecting epoch 2 keeps it.
- **Cause:** `ReplaceLostRecords` gets only epoch 1's index, and `CheckHasNoNewRecord` ignores deletions and collections.
- **Fix:** None. Not tried: applying the collection records of the abandoned epoch, or counting them as its own records.
- **Test:** `test_previous_epoch_restores_no_version_that_its_successor_collected`, which is expected to fail. It does not cover the loss.
- **Resolved:** [A recovery merges epochs](../design/recovery-merges-epochs.md), and no longer selects one.
