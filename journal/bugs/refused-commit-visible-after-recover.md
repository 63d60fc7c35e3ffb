# A refused commit's change was in `latest` after a recovery

- **Found by:** a model-run tester.
- **Symptom:** A counter's increment gave `conflict` after `recover`, although `latest` had it.
- **Cause:** A second commit built on the first while it was only numbered. Their records were written
  concurrently, and only the second arrived.
- **Fix:** A commit still merges on a numbered version, but gets its own number only after that version is
  recorded. Commit records are written in order, and before deletion records. Waiting before the merge was
  rejected, because a commit could then starve without ever taking a reservation.
- **Cost:** Concurrent commits of one dataset no longer share a round of record writes.
- **Test:** `RebaseTest.RecoveryFindsNoCommitThatFollowsAnUnrecordedOne`.
