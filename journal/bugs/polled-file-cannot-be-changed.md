# A polled file cannot be changed at the first attempt

- **Found by** a model-run tester.
- **Symptom.** After reads that saw two contents, a write of the file or a rename of its directory raises `ConflictError`.
- **Cause.** A change expects the first read, because the written value may derive from it.
- **Fix.** A removal or rename stores no value from an earlier read, so it expects the caller's last read. A removal by this
  process ends the reads of a reused name. The write stays refused: its calls equal those of [a stale write after a repeated
  read](../design/fsspec-conflicts.md#what-no-rule-can-separate). Reading again and repeating it works, as the message says.
- **Cost.** A program that copies an earlier value elsewhere, reads again and removes the file is not refused.
- **Test.** `test_removal_of_polled_file`, `test_queue_consumer_reuses_a_file_name` and the expected failure
  `test_write_of_polled_file` in `test_fsspec_read_tracking.py`.
- **Closed.** A refusal by design of [one writer for each file](../design/fsspec-one-writer.md). The remedy is now a new instance or transaction, which `test_write_of_polled_file` shows.
