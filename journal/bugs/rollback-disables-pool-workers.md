# A rollback disabled the workers of a process pool

- **Found by** a model-run tester, as a regression.
- **Symptom.** A worker that had started in a rolled-back transaction refused every later write, to any dataset.
- **Cause.** It kept the inherited token for life, and the token named no dataset.
- **Fix.** Each [task carries the token](../design/fsspec-delegation.md) of its submitter, so a pool's worker ignores the inherited one.
  The transaction's record names its dataset from the first change on.
- **Cost.** A process outside a pool that started in the failed transaction stays refused for that dataset.
- **Test.** `test_process_pool_refuses_only_the_tasks_of_a_transaction` in `test_fsspec_transactions.py`.
