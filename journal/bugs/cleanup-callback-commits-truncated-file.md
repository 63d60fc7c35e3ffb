# Cleanup callbacks committed a prefix

- **Found by** a model-run tester.
- **Symptom.** `weakref.finalize`, and an exit handler after `sys.exit(143)`, committed a truncated file.
- **Cause.** Neither was recognized as the end of a failed writer.
- **Fix.** `weakref.finalize` counts as a finalizer unless it is called explicitly. An exit handler cannot read the exit status, so
  the `PY_UNWIND` event of `sys.monitoring` records a nonzero `SystemExit` that leaves the main thread's outermost frame. It then
  counts as an uncaught exception does. Wrapping `sys.exit` would miss `raise SystemExit`, and count a call whose exception is caught.
  A `spawn` worker exits after its main thread has stopped, which the first fix took for a handler's own `sys.exit`. `sys.excepthook` has
  no active exception either, so the arguments of the outermost frame count too.
- **Cost.** A program that relies on the callback must call `close`. The event's callback is native: raising and catching an exception
  took 197 ns without it and 183 ns with it. Nothing is recorded if other tools use both unreserved tool ids.
- **Test.** `test_dropped_wrapper_does_not_commit` and `test_exit_handler_commits_only_without_a_crash` in `test_fsspec_failures.py`.
