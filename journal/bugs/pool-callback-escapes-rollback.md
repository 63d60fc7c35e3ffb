# A pool's callback escaped a rollback

- **Found by** a model-run tester.
- **Symptom.** A completion callback committed the result of a rolled-back task.
- **Cause.** Only the task's function had its submitter's state.
- **Fix.** Callbacks get the state of the caller that adds them.
- **Cost.** `Future.add_done_callback` is wrapped.
- **Test.** `test_callback_cannot_write_after_rollback` in `test_fsspec_transactions.py`.
