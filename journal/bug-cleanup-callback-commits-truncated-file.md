# Cleanup callbacks committed a prefix

- **Found by** the model-run tester `tdelegation`.
- **Symptom.** `weakref.finalize`, and an exit handler after `sys.exit(143)`, committed a truncated file.
- **Cause.** Neither was recognized as the end of a failed writer.
- **Fix.** `weakref.finalize` counts as a finalizer unless it is called explicitly. The second case is open, with an expected
  failure: an exit handler cannot read the exit status, and ignoring its `close` would lose the files of successful programs.
- **Cost.** A program that relies on the callback must call `close`.
- **Test.** `test_dropped_wrapper_does_not_commit` in `test_fsspec_failures.py`.
