# `copy_files` to a subtree dropped an error

- **Found by** a model-run tester.
- **Symptom.** The call returned, and the file was not stored.
- **Cause.** The destination is relative to the wrapping file system, and was compared with the start of the path.
- **Fix.** It may follow any base path. Only a `close` by a native thread is reported.
- **Cost.** None.
- **Test.** `test_pyarrow_copy_to_a_subtree_reports_a_failed_close` in `test_fsspec_failures.py`.
