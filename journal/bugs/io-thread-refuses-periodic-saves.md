# A pool of one thread refuses saves after two reads

- **Found by** a model-run tester.
- **Symptom.** After two work items read a file, each save but the first raises `ConflictError`.
- **Cause.** The second save may derive from the second read.
- **Fix.** Open. The calls equal those of [a lost update](one-thread-pool-loses-update.md), so allowing them would
  restore that loss. Another read ends the refusals.
- **Test.** `test_pool_saves_repeatedly_after_two_reads` in `test_fsspec_read_tracking.py`.
- **Closed.** A refusal by design of [one writer for each file](../design/fsspec-one-writer.md). `test_single_io_thread_saves_repeatedly` shows the remedy.
