# A transaction's read of its own write causes a conflict

- **Found by** the model-run tester `filesystem`.
- **Symptom.** A file is written by URL in a transaction and read through the transaction's instance. That instance's next write
  raises `ConflictError`.
- **Cause.** The read records the base's content, and the commit updates only the instance that wrote.
- **Status.** Open. Write and read through one instance.
- **Test.** `test_write_after_validation_in_transaction` in `test_fsspec_open_issues.py`, expected to fail.
