# A delayed commit's retention deleted its successor's version

- **Found by:** an earlier model-run check ([write-and-upgrade-check.md](../measurements/write-and-upgrade-check.md)).
- **Symptom:** With `--keep 1`, a paused job's commit without a base became `latest`, and the newer job's
  version was deleted.
- **Cause:** Such a commit expects nothing.
- **Fix:** It gives `conflict` if its retention would delete a version whose draft began later. Attempt ids
  sort in that order, also across recoveries.
- **Cost:** Of two overlapping publishes under `--keep 1`, the earlier one fails if it ends last. Without a
  deletion, the last commit still becomes `latest`.
- **Test:** `RebaseTest.RetentionOfADelayedCommitSparesItsSuccessor`.
