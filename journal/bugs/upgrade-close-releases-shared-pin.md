# The close by an earlier release ended a shared pin

- **Found by:** A model-run tester.
- **Symptom:** A new process shared the pin of a 3cccc37 process, whose close then freed the version.
- **Cause:** That release knows no sharing, so its close is a forced release.
- **Fix:** The node shares a pin only if its holder uses markers or has ended. Any other copy takes a pin of
  its own.
- **Cost:** Those copies need the metadata service.
- **Test:** `SharedPinTest.CopyOutlivesTheReleaseByAClientThatKnowsNoSharing`.
- **Rejected:** Sparing the pin at the node is not enough: while the node is down, that client releases it at
  the metadata service.
