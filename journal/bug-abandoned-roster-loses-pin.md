# `recover` uses the roster of an abandoned history

This bug is open, and no fix has been tried.

- **Found by:** the model-run tester `tstamps`.
- **Symptom:** The operator restored [a backup with two histories](bug-recover-selects-abandoned-epoch.md) and followed each refusal of `recover`.
  No host was awaited, and `gc` freed a deleted version under a paused reader without a node, in 3 of 3 runs.
- **Cause:** The abandoned rosters have higher object numbers, so they hide the current one. `recover` refuses only a roster whose epoch number
  exceeds the new epoch's.
- **Possible rule:** Refuse a roster whose `round_epoch_id` belongs to no epoch of the source, or await `unknown-holders` then.
- **Test:** `test_backup_with_two_histories_keeps_a_paused_readers_version` is expected to fail.
