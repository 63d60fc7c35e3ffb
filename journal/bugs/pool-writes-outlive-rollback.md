# A thread pool's queued writes outlive a rollback

- **Found by** a model-run tester.
- **Symptom.** Writes that are submitted in a transaction and start after its rollback each commit a version.
- **Cause.** A failed transaction refuses only the callers that have written for it, and each work item is a new caller.
- **Fix.** A [task carries the transaction](../design/fsspec-delegation.md) of its submitter, and is refused once that has failed.
- **Cost.** The entry points of thread pools are wrapped.
- **Test.** `test_queued_task_cannot_write_after_rollback` in `test_fsspec_transactions.py`.
