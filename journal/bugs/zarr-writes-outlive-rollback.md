# zarr's writes outlived a rollback

- **Found by** a model-run tester.
- **Symptom.** About a quarter of an array's chunks were committed after a failed transaction.
- **Cause.** zarr does not cancel sibling tasks, and an ended transaction counted as none.
- **Fix.** The ending thread resets its context. Any other caller that inherited or joined the failed transaction is refused.
- **Cost.** A long-lived task created inside it needs a new transaction to write.
- **Test.** `test_task_cannot_write_after_its_rollback` in `test_fsspec_failures.py`.
