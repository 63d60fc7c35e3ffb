# A creation after `exists` replaced a file of its transaction

- **Found by** a model-run tester.
- **Symptom.** Another thread created the file between `exists` and the write.
- **Cause.** A draft did not record failed lookups.
- **Fix.** It records the file's change count at each one, and checks lookups from before it began.
- **Cost.** Such a write raises `ConflictError`.
- **Test.** `test_transaction_checks_lookups_and_numbered_reads` in `test_fsspec_read_tracking.py`.
