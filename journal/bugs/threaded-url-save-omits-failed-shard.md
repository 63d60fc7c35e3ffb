# A save by URL omitted a failed thread's shard

**Found by** a model-run tester.

**Symptom.** With `thread_count=2` and a source outage, `dcp.save` returned, and the load raised `KeyError`.

**Cause.** PyTorch drops a writer thread's exception with its results, and the final check took the required shards from
the results.

**Fix.** Before the metadata is written, every planned chunk and item must have a result. The check also applies in
named drafts and in `CheckpointWriter`.

**Cost.** One pass over the metadata.

**Test.** `test_failed_writer_thread_fails_the_save`.
