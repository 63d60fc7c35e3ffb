# A transaction refused another caller's worker

- **Found by** a model-run tester, as a regression.
- **Symptom.** A pool that another thread or a signal handler started during a transaction could not write.
- **Cause.** The token was in the process-wide settings of `multiprocessing`.
- **Fix.** A process gets the tokens of the caller that starts or forks it. A standard pool's worker uses only those of its task.
- **Cost.** `Process.start` is wrapped, in place of a change of its private settings. A pool's initializer is not refused.
- **Test.** `test_process_pool_serves_another_thread_during_a_transaction` in `test_fsspec_transactions.py`.
