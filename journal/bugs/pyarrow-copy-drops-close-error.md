# `pyarrow.fs.copy_files` dropped the error of a commit

- **Found by** a model-run tester, as a lead.
- **Symptom.** The call returned, and nothing was stored.
- **Cause.** pyarrow closes each file in its own thread, waits for that, and ignores the result.
- **Fix.** A failed `close` finds the running call by its destination, and raises the error at that call's return, through
  `sys.monitoring`. Refusing `copy_files` would break every successful use, and a check at `open` cannot foresee an outage.
- **Cost.** After the first such failure, one of the tool ids 3 and 4 of `sys.monitoring`, of which one must be free.
- **Test.** `test_pyarrow_copy_reports_a_failed_close` in `test_fsspec_failures.py`.
