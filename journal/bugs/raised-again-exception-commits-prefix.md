# A file committed its prefix if a handled exception was raised again

- **Found by** a model-run tester.
- **Symptom.** A handler, or a pool task that it submitted, wrote a file and called `result()` of the failed future. The prefix replaced
  the previous content. The task's case was a regression from the [fix for pools](handler-cannot-save-through-pool.md). So did a
  `close` in a `sys.excepthook` that had deleted its arguments.
- **Cause.** A file ignored the exceptions from before its `open` by identity, and the hook's exception came only from its arguments.
- **Fix.** A handler's exception counts if a `with` block ends with it, and its traceback has a new entry of that block's frame or its
  callers. In a task of the handler, it counts once its traceback has changed. The hook's exception is `sys.last_exc`.
- **Cost.** A handler's `with` block that ends by raising the exception again, other than by a bare `raise`, discards even a complete file.
- **Test.** `test_handled_exception_that_is_raised_again_discards_the_file`, `test_handler_commits_a_report_of_its_exception` and
  `test_exit_handler_commits_only_without_a_crash` in `test_fsspec_failures.py`.

## What remains

The handler's own file commits its prefix, as in e71df29, if the exception is raised again and:

- The file is closed by `close` or `ExitStack.close` in a `finally`, or by a native wrapper's `with`. A handler that catches the second
  raise and then closes its complete report has the same `sys.exception()`, traceback and calls. The first fix discarded both, and so
  [lost complete files](shared-exception-discards-complete-file.md).
- A bare `raise` leaves `with fsspec.open(...)`. `write(report); raise` makes the same calls, and e71df29 commits that report.
- An exit handler closes the file. `write(report); raise` with `atexit.register(file.close)` makes the same calls.

`with file_system.open(path, "wb")` discards after any exception. The expected failures are marked `RAISED_AGAIN_XFAIL` in
`test_fsspec_failures.py`.

**Closed, except for a bare `raise` before a `close` in `finally` or by a native wrapper.** An exception that is raised again now
[discards the file](../design/file-commits.md), even a complete report.
