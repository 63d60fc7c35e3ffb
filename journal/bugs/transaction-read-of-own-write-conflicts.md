# A transaction's read of its own write causes a conflict

- **Found by** a model-run tester.
- **Symptom.** A file is written by URL in a transaction and read through the transaction's instance. That instance's next write
  raises `ConflictError`.
- **Cause.** The read records the base's content, and the commit updates only the instance that wrote.
- **Fix.** A read of an uncommitted change is recorded at the commit, with the content that it returned.
- **Cost.** The draft keeps those reads until it ends.
- **Test.** `test_write_after_validation_in_transaction` and `test_validation_in_transaction_counts_as_a_read` in
  `test_fsspec_read_tracking.py`.
