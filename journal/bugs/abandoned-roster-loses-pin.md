# `recover` used the roster of an abandoned history

- **Found by:** a model-run tester.
- **Symptom:** The operator restored [a backup with two histories](recover-selects-abandoned-epoch.md) and followed each refusal of `recover`.
  No host was awaited, and `gc` freed a deleted version under a paused reader without a node, in 3 of 3 runs.
- **Cause:** The abandoned rosters have higher object numbers, so they hide the current one. `recover` refused only a roster whose epoch number
  exceeded the new epoch's.
- **A simpler trigger:** The abandoned history needs no epoch of its own. If it only continued the restored epoch, nothing was refused at all.
- **Fix:** `recover` awaits `unknown-holders` if the roster's epoch number is below the source's, or if its round is of no epoch in the source.
  The write that claims the next epoch adds that session, so an interrupted recovery cannot erase the evidence without it.
- **Rejected:** A refusal whose remedy is to delete rosters, because the copy may have kept an abandoned roster in place of a current one with the
  same number. Requiring a round of the current epoch would need an operator after each epoch that ended before its first round.
- **Cost:** After such a recovery, no earlier version is collected until an operator releases `unknown-holders`. That includes a recovery after
  the deletion of the highest epoch's record.
- **Tests:** `test_backup_with_two_histories_keeps_a_paused_readers_version` and `RosterOfAnotherHistoryAwaitsUnknownHolders`.
