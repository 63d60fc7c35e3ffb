# A running worker process writes past a rollback

- **Found by** a model-run review of transactions.
- **Symptom.** A process pool that started before a transaction writes by URL during it, and those files survive the rollback.
- **Cause.** A worker receives the transaction's token at its start or with a pickled instance. A URL carries none.
- **Status.** Open. Pass the transaction's instance to the worker, whose write is then refused.
- **Test.** `test_running_worker_process_cannot_write_past_rollback` in `test_fsspec_open_issues.py`, expected to fail.
