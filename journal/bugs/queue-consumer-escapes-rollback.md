# The consumer of a queue writes after a rollback (open)

- **Found by** a model-run tester.
- **Symptom.** A transaction queues a path and rolls back. A thread that started before it takes the path, and its write commits.
- **Cause.** Only a thread that has already written in the transaction is known to work for it.
- **No exact rule exists.** If the path is queued just after the rollback, the write must commit. Both programs make the same calls of
  the file system in the same order, and [the hand-over is invisible](queue-consumer-commits-truncated-file.md).
- **Option, not built.** The instance could refuse every thread that is older than its last rollback. Threads that share an instance
  under a lock would then fail after any one's `ConflictError`, and writes by URL would still escape.
- **Test.** In `test_fsspec_transactions.py`, the two programs are `test_queue_consumer_writes_a_path_from_after_the_rollback` and
  `test_queue_consumer_cannot_write_after_rollback`, which is expected to fail.
- **Closed.** After a rollback, an instance [accepts only the transaction's owner](../design/fsspec-one-writer.md). The second test passes, and the first program is refused.
