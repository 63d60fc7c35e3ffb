# `status` advised a `recover` that dropped acknowledged versions

- **Found by:** a model-run tester.
- **Cause:** Any difference of epochs was blamed on the catalog.
- **Fix:** A lower epoch in the source is reported as an old disk.
- **Cost:** None.
- **Tests:** DiskFromBeforeARecoveryIsReportedAsOld.
