# Some saves in a signal handler join the interrupted transaction

- **Found by** the model-run tester `filesystem`.
- **Symptom.** A handler's save returns, and its exit rolls the save back, if it uses zarr or partitioned Parquet, or if the
  handler assigns to its frame parameter.
- **Cause.** A handler is detected on the main thread's stack, by its frame argument. zarr and pyarrow write in other threads.
- **Status.** Open. Set a flag in the handler, and save after the transaction.
- **Test.** `test_save_in_signal_handler_survives_rollback` in `test_fsspec_open_issues.py`, expected to fail.
