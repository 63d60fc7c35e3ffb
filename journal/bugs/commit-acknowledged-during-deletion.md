# A commit was acknowledged while a deletion kept too many versions visible

- **Found by:** a model-run tester, in a recorded history.
- **Symptom:** With `--keep 3`, version 105 was deleted while version 108 was committed. After the commit's acknowledgement, a listing had 105 to 108.
- **Cause:** The retention leaves a version to a requested deletion that is pending, but the commit waited only for the deletions that the retention
  had started. [The earlier fix](deletion-rescues-expired-version.md) covers only a deleted version that has not expired.
- **Fix:** While the visible versions exceed the retention, every pending deletion precedes the acknowledgement.
- **Rejected:** Waiting for every deletion in a dataset with a retention lets a bulk deletion starve the commits.
- **Cost:** One more round of source writes for a commit in this race.
- **Test:** `CommitCompletesTheRequestedDeletionOfAnExpiredVersion`.
