# A refused file with `zstandard` compression replaced the other write

- **Found by** a model-run check of the file system with the `zstandard` package.
- **Symptom.** In a transaction or draft, a file was written while it was open with `compression="zstd"`. The `close` raised
  `ConflictError`, but its content replaced the other write.
- **Cause.** That compressor closes the file below it, which added the object to the draft before the check for conflicts.
- **Fix.** The compressor is closed after the check.
- **Cost.** It writes its last block while the draft's lock is held.
- **Test.** `test_compressor_that_closes_its_file_does_not_bypass_a_conflict` in `test_fsspec_transactions.py`.
