# A deletion during a commit kept a version that the retention had to delete

- **Found by:** a model-run tester, in a recorded history.
- **Symptom:** With `--keep 2`, version 2 was deleted while version 3 was committed. After the commit's acknowledgement, the listing had
  all three versions, which no serial order permits. Version 1 also stayed although 3 was built on 2.
- **Cause:** The retention did not count a version whose deletion was pending, but the commit became final first.
- **Fix:** The changes take effect in the order of their starts. A deletion also starts the deletions that the pending commits require, and waits
  for a pending retention setting.
- **Rejected:** Waiting for the commits too lets continuous commits starve a deletion. Counting every pending deletion would delete a version
  for which an earlier deletion had made room.
- **Cost:** None. Such a race now keeps one version fewer, as the serial order does.
- **Test:** `LaterDeletionDoesNotRescueAnExpiredVersion`.
