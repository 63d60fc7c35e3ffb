# Worker processes wrote past a transaction

- **Found by** a model-run tester.
- **Symptom.** `save_to_disk(num_proc=2)` replaced shards although its transaction was rolled back.
- **Cause.** Only the opening process knew of the transaction.
- **Fix.** Workers and pickled instances carry a token, and may write only once the parent has marked it committed in an unlinked
  file. The environment was rejected as the carrier, because it also reaches independent subprocesses.
- **Cost.** `num_proc` is refused in a transaction.
- **Test.** `test_worker_process_writes_only_after_the_commit` in `test_fsspec_failures.py`.
