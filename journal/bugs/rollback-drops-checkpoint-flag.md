# A rollback to a checkpoint was no checkpoint

- **Found by:** a model-run reading of the code.
- **Symptom:** The new version had `is_checkpoint` false. Retention does not read that flag, so it deleted nothing more. The fsspec
  connector does, and did not refuse a distributed load of `latest`.
- **Cause:** The flag came only from the draft.
- **Fix:** A commit without changes inherits it from its parent, whatever the client's release.
- **Cost:** None.
- **Test:** `RollbackToACheckpointIsACheckpoint`.
