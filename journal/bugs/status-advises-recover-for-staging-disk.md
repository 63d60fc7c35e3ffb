# With a staging copy's disk, `status` advised a `recover` that dropped versions

- **Found by:** a model-run tester.
- **Cause:** A higher epoch counted as newer data.
- **Fix:** A source without the catalog's stamp is reported as an old disk or a copy.
- **Cost:** None.
- **Tests:** DiskOfAnotherEpochIsNeitherSweptNorServed.
