# A zarr read by URL was forgotten

- **Found by** a model-run tester.
- **Symptom.** Reading an array by URL and assigning by URL erased another process's update.
- **Cause.** The read set was created in zarr's copy of the context.
- **Fix.** Reads are recorded for the process, and a context without a caller is the main thread's. See [the first
  read](../design/fsspec-conflicts.md#the-first-read).
- **Cost.** An assignment to a chunk that changed since any earlier read conflicts once.
- **Test.** `test_zarr_read_and_write_by_url` in `test_fsspec_conflicts.py`.
