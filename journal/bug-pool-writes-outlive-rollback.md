# A thread pool's queued writes outlive a rollback

- **Found by** the model-run tester `filesystem`.
- **Symptom.** Writes that are submitted in a transaction and start after its rollback each commit a version.
- **Cause.** A failed transaction refuses only the callers that have written for it, and each work item is a new caller.
- **Status.** Open. Shut the pool down inside the transaction.
- **Test.** `test_queued_work_item_cannot_write_after_rollback` in `test_fsspec_open_issues.py`, expected to fail.
