# Production committed and collected on a recovered copy's disk

- **Found by:** a model-run tester.
- **Cause:** Stamps outlast a recovery.
- **Fix:** The periodic check and each collection compare the source's epoch. Each stamp also requires that the next epoch's
  record is absent; without that, commits reached the disk for the 5 s until the next check.
- **Cost:** Three requests for each check, and one HEAD request for each stamp.
- **Tests:** DiskOfAnotherEpochIsNeitherSweptNorServed, CommitDirectlyAfterASwapDoesNotReachTheDiskOfAnotherEpoch.
