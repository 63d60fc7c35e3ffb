# A transaction kept deleted variables alive

- **Found by** a model-run tester, as a regression.
- **Symptom.** A local file was not flushed by `del`, and an array was not freed.
- **Cause.** The search for a signal handler read each caller's `f_locals`, of which Python 3.12 stores a copy.
- **Fix.** Only functions that are registered as handlers, were at the start of the transaction, or use the `signal` module are
  inspected.
- **Cost.** The handlers are listed for each such search.
- **Test.** `test_transaction_does_not_retain_deleted_variables` in `test_fsspec_transactions.py`.
