# A retry releases the writer of a failed transaction

- **Found by** the model-run tester `filesystem`.
- **Symptom.** A thread of a rolled-back transaction overwrites a file that the retry has committed.
- **Cause.** The instance refers only to its last transaction, so the retry discards the record of the failed one's callers.
- **Status.** Open. Retry on a new instance.
- **Test.** `test_rolled_back_thread_cannot_overwrite_the_retry` in `test_fsspec_open_issues.py`, expected to fail.
