# A running worker process writes past a rollback

- **Found by** a model-run review of transactions.
- **Symptom.** A process pool that started before a transaction writes by URL during it, and those files survive the rollback.
- **Cause.** A worker receives the transaction's token at its start or with a pickled instance. A URL carries none.
- **Fix.** Each [task carries the token](../design/fsspec-delegation.md) of its submitter's transaction, and its writes to that dataset are refused.
- **Cost.** The entry points of process pools are wrapped.
- **Test.** `test_process_pool_refuses_only_the_tasks_of_a_transaction` in `test_fsspec_transactions.py`.
