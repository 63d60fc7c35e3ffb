# An old cluster kept serving after a backup was recovered into another etcd

- **Found by:** a model-run tester.
- **Cause:** A regression of the foreign roster's fix: the restored disk lacked the stamp, so its roster was ignored.
- **Fix:** The periodic check ends the epoch if the source has a successor. The catalog is not marked, so the right disk
  resumes it.
- **Cost:** The old cluster stops within the check's interval instead of the roster poll's.
- **Tests:** DiskOfAnotherEpochIsNeitherSweptNorServed.
