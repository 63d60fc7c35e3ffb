# A repeated read or a hand-off lost an update

- **Found by** a model-run review of the manual's exceptions, reproduced by the model-run tester `files`.
- **Symptom.** A stale value was written after a second read, or by another thread through a URL.
- **Cause.** Only the last read of each thread and instance was kept.
- **Fix.** A write expects the first read. See [the first read](fsspec-conflicts.md#the-first-read). A conflict does not end it, so [a retry
  needs a new scope](fsspec-conflicts.md#a-retry-needs-a-new-scope). That section lists what no rule can detect, and two tests are expected to fail.
- **Cost.** Polling a file and then writing it is refused, unless a new instance is used. So is a retry in the old scope. Each file read takes 160 bytes
  instead of 96.
- **Test.** `test_repeated_read_hides_no_change`, `test_value_from_before_a_retry_conflicts`,
  `test_concurrent_workers_cannot_both_write_one_read`, `test_hand_off_by_url` and `test_work_items_of_one_thread_conflict` in
  `test_fsspec_conflicts.py`.
