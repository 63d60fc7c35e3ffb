# Production committed and collected on a recovered copy's disk

- **Found by:** the model-run tester `collection`.
- **Cause:** Stamps outlast a recovery.
- **Fix:** The periodic check and each collection compare the source's epoch.
- **Cost:** Three requests for each check. A commit does not compare, so one within the check's interval can still reach that
  disk.
- **Tests:** DiskOfAnotherEpochIsNeitherSweptNorServed.
