# A retry releases the writer of a failed transaction

- **Found by** a model-run tester.
- **Symptom.** A thread of a rolled-back transaction overwrites a file that the retry has committed.
- **Cause.** The instance refers only to its last transaction, so the retry discards the record of the failed one's callers.
- **Fix.** A [thread carries the transaction](../design/fsspec-delegation.md) that has started it, and is refused during and after a retry.
- **Cost.** A long-lived thread that starts in a failed transaction needs a new instance or its own transaction.
- **Test.** `test_rolled_back_thread_cannot_overwrite_the_retry` in `test_fsspec_transactions.py`.
