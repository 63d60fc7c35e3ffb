# Threads lose updates of a zarr element

- **Found by** the model-run tester `filesystem`.
- **Symptom.** Two threads increment one element, through separate arrays or a shared one, and only one increment is stored.
- **Cause.** zarr's tasks identify no thread, so both count as one caller. One thread's write then ends the other's read.
- **Status.** Open. In each thread, call `fsspec.filesystem("tidepool")` and then open a separate array.
- **Test.** `test_zarr_threads_lose_no_update` in `test_fsspec_open_issues.py`, expected to fail.
