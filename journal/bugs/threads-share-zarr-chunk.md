# Threads that shared a zarr chunk lost an update

- **Found by** a model-run review of the manual's exceptions.
- **Symptom.** Two threads assigned to one chunk of one array, and one assignment was erased.
- **Cause.** All tasks of an array counted as one caller.
- **Fix.** The [submission hook](../design/fsspec-delegation.md) identifies the thread and the call that a zarr task works for. An
  assignment expects its own read of a partial chunk, and the thread's last read before it.
- **Cost.** A thread that has read a chunk, and assigns to it after another thread, gets one `ConflictError`.
- **Test.** `test_zarr_threads_lose_no_update` and `test_retrying_threads_lose_no_increment` in `test_fsspec_read_tracking.py`.
- **Closed.** Replaced by [one writer for each file](../design/fsspec-one-writer.md), which also refuses the write after a repeated read.
