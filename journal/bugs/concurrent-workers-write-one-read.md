# Concurrent workers each wrote a value from one read

- **Found by** a model-run review of the events that end a read.
- **Symptom.** A thread read a file by URL, and two workers or gathered tasks each wrote a derived value. The second erased the first.
  A thread that had read the file again could also write another's stale value, once any thread had had a conflict.
- **Cause.** Any write ended the only read of the process, and any conflict in the dataset counted as every thread's.
- **Fix.** Both now [depend on when the writer was submitted](../design/fsspec-conflicts.md#narrowing-those-events).
  A model-run tester then found that the first refusal of a queued writer counted as a repetition of another's, and ended its retry loop.
  That now depends on its submission too.
- **Cost.** After a load, concurrent threads that save the same file must read it themselves.
- **Test.** `test_concurrent_workers_cannot_both_write_one_read`, `test_gathered_tasks_cannot_both_write_one_read` and
  `test_another_threads_conflict_permits_no_retry` in `test_fsspec_conflicts.py`, and
  `test_first_refusal_of_each_queued_writer_is_a_conflict` in `test_fsspec_read_tracking.py`.
- **Closed.** Replaced by [one writer for each file](../design/fsspec-one-writer.md), with `test_concurrent_workers_cannot_both_write_one_read`.
