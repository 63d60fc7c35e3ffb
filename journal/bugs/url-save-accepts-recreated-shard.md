# A save by URL accepted another job's shard

**Found by** the model-run design of the [save marker](../design/fsspec-conflicts.md#distributed-checkpoints).

**Symptom.** A save succeeded after one of its shards had been removed and written again by another process.

**Cause.** The final check required only that each shard exists.

**Fix.** A rank adds each shard's checksum to its write results, and the coordinator compares them with the stored
objects.

**Cost.** One preview of the draft for each shard. Each range in `.metadata` has one more integer attribute, which
PyTorch ignores.

**Test.** `test_save_whose_shard_was_recreated_fails`.
