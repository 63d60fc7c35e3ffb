# A single I/O thread cannot save twice

- **Found by** a model-run tester.
- **Symptom.** One pool thread loads a file and saves it in later work items. The second save raises `ConflictError`.
- **Cause.** Each work item is a caller, and only one caller without a read of its own may write.
- **Fix.** The work items that one thread or task submits to a pool of one thread are one caller. Different submitters, and the
  items of larger pools, stay separate.
- **Cost.** One read and two derived writes pass, as they do in one thread. The [submission hooks](../design/fsspec-delegation.md)
  are installed with the first instance.
- **Test.** `test_single_io_thread_saves_repeatedly` in `test_fsspec_read_tracking.py`.
  `test_tasks_that_share_an_io_thread_conflict` in `test_fsspec_conflicts.py` checks the limit.
