# An asyncio task escaped its rollback

- **Found by** a model-run tester.
- **Symptom.** Its write committed through `run_in_executor`, or joined the retry.
- **Cause.** The context's failed transaction was not passed on, and was checked only without an open one.
- **Fix.** It is passed on, and always checked.
- **Cost.** None.
- **Test.** `test_rolled_back_coroutine_cannot_join_the_retry` in `test_fsspec_transactions.py`.
