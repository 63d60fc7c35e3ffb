# An old disk with the current stamp loses a used attempt token

This bug is open, and no fix has been tried.

- **Found by:** the model-run tester `trecovery`, in the code. The tester `tstamps` reproduced it once on real processes.
- **Symptom:** The source's disk was copied after a version's collection, and attached again 21 minutes later. `status` was healthy, and a
  repeated `publish --attempt` committed again as `latest`. The current disk had refused it.
- **Cause:** The erasure of a tombstone moves its token into the source without advancing the stamp, so the earlier disk passes for the current one.
- **Possible rule:** Advance the stamp between saving the tokens and erasing their tombstones.
- **Test:** `UsedTokenSurvivesADiskFromJustAfterItsCollection` is expected to fail.
