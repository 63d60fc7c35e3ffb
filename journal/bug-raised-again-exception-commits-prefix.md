# A file committed its prefix if a handled exception was raised again

- **Found by** a model-run tester.
- **Symptom.** A handler, or a pool task that it submitted, wrote a file and called `result()` of the failed future. The prefix replaced
  the previous content. The task's case was a regression from the [fix for pools](bug-handler-cannot-save-through-pool.md). So did a
  `close` in a `sys.excepthook` that had deleted its arguments.
- **Cause.** A file ignored the exceptions from before its `open` by identity, and the hook's exception came only from its arguments.
- **Fix.** Such an exception counts once its traceback has changed, unless a `with` block ends without it. The hook's exception is
  `sys.last_exc`.
- **Cost.** A handler that opens a file, raises its exception again, catches it and then calls `close` itself gets the exception, because
  that resembles a `finally`. `with fsspec.open(...)` commits.
- **Test.** `test_handled_exception_that_is_raised_again_discards_the_file`, `test_handler_commits_a_report_of_its_exception` and
  `test_exit_handler_commits_only_without_a_crash` in `test_fsspec_failures.py`.
