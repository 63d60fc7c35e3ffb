# Some saves in a signal handler join the interrupted transaction

- **Found by** a model-run tester.
- **Symptom.** A handler's save returns, and its exit rolls the save back, if it uses zarr or partitioned Parquet, or if the
  handler assigns to its frame parameter.
- **Cause.** A handler is detected on the main thread's stack, by its frame argument. zarr and pyarrow write in other threads.
- **Fix.** The handler is detected when it [submits work](../design/fsspec-delegation.md), and for pyarrow's threads on the main thread's stack. A
  registered handler whose code assigns to a parameter counts without its frame argument.
- **Cost.** A direct call of such a handler in a transaction also commits by itself.
- **Test.** `test_save_in_signal_handler_survives_rollback` and `test_signal_handler_interrupts_a_zarr_assignment` in `test_fsspec_transactions.py`.
