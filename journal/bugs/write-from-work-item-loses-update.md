# A write from another work item loses an update

- **Found by** a model-run tester.
- **Symptom.** A value is read by URL, and written by a later work item or by `asyncio.to_thread`. Another thread's append in
  between is erased.
- **Cause.** The append ends the process's only read, after which any caller without a read of its own may write.
- **Fix.** A work item expects the last read of its pool thread, or of the task that submitted it. That costs 40 bytes for each file.
- **Test.** `test_write_in_later_work_item_loses_no_update` and `test_write_delegated_by_task_loses_no_update` in
  `test_fsspec_read_tracking.py`.
