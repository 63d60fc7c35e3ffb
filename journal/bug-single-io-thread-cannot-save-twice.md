# A single I/O thread cannot save twice

- **Found by** the model-run tester `filesystem`.
- **Symptom.** One pool thread loads a file and saves it in later work items. The second save raises `ConflictError`.
- **Cause.** Each work item is a caller, and only one caller without a read of its own may write.
- **Status.** Open. Read and write the file through one new instance for each save.
- **Test.** `test_single_io_thread_saves_repeatedly` in `test_fsspec_open_issues.py`, expected to fail.
