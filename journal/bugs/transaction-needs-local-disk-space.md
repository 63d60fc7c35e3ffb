# A committed transaction raises without local disk space

- **Found by** a model-run tester.
- **Symptom.** If no temporary file can be written, a transaction commits and then raises `OSError`, so a retry applies it twice.
- **Cause.** The record that tells worker processes of the commit is a local write after it.
- **Fix.** A failure to write the record does not fail the transaction. Its worker processes then stay refused.
- **Test.** `test_transaction_without_local_disk_space_reports_its_outcome` in `test_fsspec_read_tracking.py`.
