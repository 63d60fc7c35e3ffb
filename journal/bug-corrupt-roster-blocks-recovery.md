# A corrupt roster blocked a recovery

- **Found by:** a model-run tester, as a lead.
- **Symptom:** `recover` reported that the roster was corrupt, and named no remedy.
- **Cause:** The remedy, to delete the object and so use the previous roster, was undocumented. Its test then lost a pinned
  version: unlike commits, a collection just after a recovery did not wait for the nodes that an older roster omits.
- **Fix:** The error and the manual name the remedy, and collection waits as commits do.
- **Cost:** In a recovered cluster, `gc` waits up to 10 s after a metadata node's start. A holder that only the deleted roster
  lists is not awaited while it is paused or partitioned.
- **Test:** `RecoveryTest.CorruptRosterNamesARemedyThatKeepsThePinsOfRunningNodes`.
