# An instance pickled in a transaction could not write

- **Found by** a model-run tester, as a regression.
- **Symptom.** The copy refused every write after the transaction had committed and its process had exited.
- **Cause.** Only an open file of that process recorded the commit.
- **Fix.** The token names the transaction's draft, so any host finds the commit among the dataset's versions. On the same host, the
  exit of the process also releases the copy.
- **Cost.** A listing of versions for each change by such a copy. Another host is refused if the dataset has no such version, and
  needs a new instance.
- **Test.** `test_instance_pickled_in_committed_transaction_writes` in `test_fsspec_transactions.py`.
