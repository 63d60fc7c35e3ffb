# A draft refuses a pool's saves after two reads

- **Found by** a model-run tester.
- **Symptom.** After two tasks read a key from `latest`, only one task can write it in a draft without reading it.
- **Cause.** `DraftState.count_change` makes the first writer exclusive, because each read may have been handed to another
  writer.
- **Fix.** Open. A draft without a base can also receive two derived values, so exempting it would lose one. A task that
  reads the draft's file can write it.
- **Test.** `test_pool_saves_repeatedly_after_two_reads` in `test_fsspec_read_tracking.py`.
- **Closed.** A refusal by design of [one writer for each file](../design/fsspec-one-writer.md). The test shows the remedy, a new instance.
