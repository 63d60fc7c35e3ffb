# A repeated read or a hand-off lost an update

- **Found by** a model-run review of the manual's exceptions, reproduced by a model-run tester.
- **Symptom.** A stale value was written after a second read, or by another thread through a URL.
- **Cause.** Only the last read of each thread and instance was kept.
- **Fix.** A write expects the first read. See [the first read](../design/fsspec-conflicts.md#the-first-read). [What remains](../design/fsspec-conflicts.md#what-no-rule-can-separate)
  has the calls of correct programs, and three tests are expected to fail.
- **Cost.** Polling a file and then writing it conflicts once, unless a new instance is used. Each file read takes 160 bytes
  instead of 96.
- **Test.** `test_repeated_read_hides_no_change`, `test_hand_off_by_url` and `test_work_items_of_one_thread_conflict` in
  `test_fsspec_conflicts.py`.
- **Closed.** The remaining stale writes are refused by [one writer for each file](../design/fsspec-one-writer.md), unless they erase the writer's own write.
