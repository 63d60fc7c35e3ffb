# Threads in one draft lose an update

- **Found by** a model-run tester.
- **Symptom.** Two threads read and rewrite one file in a transaction or named draft, and the later write erases the earlier one.
- **Cause.** A read is compared with the draft's base. The draft's own changes are checked only between `open` and `close`.
- **Fix.** A draft records how many changes of a file each caller's last read has seen. A write or removal conflicts if there are
  more.
- **Cost.** A draft keeps its reads until it ends. If several callers have read a file and one has changed it, any other writer
  must read it first, because its value may be another reader's.
- **Test.** `test_threads_in_one_draft_lose_no_update` and `test_retrying_threads_lose_no_increment` in
  `test_fsspec_read_tracking.py`.
- **Closed.** Replaced by [one writer for each file](../design/fsspec-one-writer.md), with `test_threads_in_one_draft_lose_no_update`.
