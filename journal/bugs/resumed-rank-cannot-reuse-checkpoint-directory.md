# A resumed rank cannot reuse its checkpoint directory

- **Found by** a model-run tester.
- **Symptom.** Two ranks load a checkpoint, rank 0 removes it, and their next save to that directory fails with `ConflictError`.
- **Cause.** Rank 1 still expects the shard that it loaded.
- **Fix.** A save's shards and metadata expect no earlier read. A shard is only ever created, and the save's marker protects the
  metadata.
- **Cost.** None.
- **Test.** `test_resumed_ranks_reuse_removed_checkpoint_directory` in `test_fsspec_read_tracking.py`.
