# A `ParquetDataset` that a thread pool created crashed the loader

- **Found by** a model-run test.
- **Symptom.** 18 of 60 processes ended with SIGSEGV in `read_row_group`.
- **Cause.** pyarrow 25's mimalloc crashes once the thread that loaded it has ended. The constructor imported it in the calling thread,
  assuming that one to be long-lived.
- **Fix.** If a thread other than the main one loads pyarrow, `ARROW_DEFAULT_MEMORY_POOL` defaults to `system`.
- **Rejected.** An import in a daemon thread that never ends: that thread is absent after a fork, and 20 of 20 forked children crashed. An
  import with `tidepool.loading`: that package needs only NumPy.
- **Cost.** Such a process and its children use `malloc` for Arrow. Importing pyarrow in the main thread first keeps mimalloc.
- **Test.** `test_dataset_of_an_ended_thread_is_read_without_mimalloc`.
