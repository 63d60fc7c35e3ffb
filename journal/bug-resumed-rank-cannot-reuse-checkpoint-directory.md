# A resumed rank cannot reuse its checkpoint directory

- **Found by** the model-run tester `filesystem`.
- **Symptom.** Two ranks load a checkpoint, rank 0 removes it, and their next save to that directory fails with `ConflictError`.
- **Cause.** Rank 1 still expects the shard that it loaded.
- **Status.** Open. Save to a new directory.
- **Test.** `test_resumed_ranks_reuse_removed_checkpoint_directory` in `test_fsspec_open_issues.py`, expected to fail.
