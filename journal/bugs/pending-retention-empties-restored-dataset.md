# A pending deletion was written into a restored backup

- **Found by:** a model-run tester.
- **Symptom:** With `--keep 1`, the backup's only version was deleted in favor of a lost successor.
- **Cause, fix, cost and tests:** Those of [the pending commit](pending-commit-corrupts-restored-backup.md).
