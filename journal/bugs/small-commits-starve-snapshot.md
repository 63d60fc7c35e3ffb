# Small commits made every snapshot fail under a retention

- **Found by:** a model-run tester, in the fix of delayed commits.
- **Symptom:** Each publish without a base gave `conflict` while another process wrote logs to the dataset.
- **Cause:** Every version whose draft began later counted as a successor.
- **Fix:** A partial version is no successor of a complete commit. Complete versions still are, because
  deleting one is the loss that the rule prevents.
- **Cost:** A delayed complete commit can still delete a later partial version.
- **Test:** `RebaseTest.PartialVersionsDoNotStarveASnapshotUnderARetention`.
