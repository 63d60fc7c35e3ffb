# A polled file cannot be changed at the first attempt

- **Found by** the model-run tester `filesystem`.
- **Symptom.** After reads that saw two contents, a write of the file or a rename of its directory raises `ConflictError`.
- **Cause.** A change expects the first read, because the written value may derive from it.
- **Status.** Open. Read and change the file through one new instance.
- **Test.** `test_change_of_polled_file` in `test_fsspec_open_issues.py`, expected to fail.
