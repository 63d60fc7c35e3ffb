# A rollback disabled anyio's worker

- **Found by** a model-run tester, as a regression.
- **Symptom.** A pooled thread that had started in the transaction refused later writes.
- **Cause.** It was not known as a pool worker, so it kept the transaction for life.
- **Fix.** The workers of anyio and trio count as pool workers. Their tasks have the submitter's context.
- **Cost.** None.
- **Test.** `test_anyio_worker_writes_after_rollback` in `test_fsspec_transactions.py`.
