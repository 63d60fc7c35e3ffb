# Threads lose updates of a zarr element

- **Found by** a model-run tester.
- **Symptom.** Two threads increment one element, through separate arrays or a shared one, and only one increment is stored.
- **Cause.** zarr's tasks identify no thread, so both count as one caller. One thread's write then ends the other's read.
- **Fix.** A write through one array does not end the reads of another. One shared array remains open: use a lock.
- **Test.** `test_zarr_threads_lose_no_update` in `test_fsspec_read_tracking.py`, whose shared array is expected to fail.
