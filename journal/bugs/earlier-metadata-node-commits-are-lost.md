# `recover` lost versions that a 3cccc37 node had committed after the migration

- **Found by:** a model-run tester.
- **Cause:** Nothing in the catalog excluded that node.
- **Fix:** The cluster record gets format 2 before the records are copied.
- **Cost:** Earlier metadata nodes stop serving once a new one starts.
- **Tests:** MigrationExcludesNodesThatReadOnlyTheFirstClusterFormat.
