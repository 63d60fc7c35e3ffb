# A handler's complete file was discarded if its exception was received again

- **Found by** a model-run tester.
- **Symptom.** Two threads called `result()` of one failed future, and saved a file in their handlers. Each `close` raised, and discarded
  its file. e71df29 committed both.
- **Cause.** The [fix for exceptions that are raised again](raised-again-exception-commits-prefix.md) took any change of the traceback
  for a failure of the writer, but each thread that receives an exception changes it.
- **Fix.** That rule is undone for an explicit `close`. In `with`, only new entries of the block's frame and its callers count. Counting
  the closing thread's entries everywhere would still discard the report of a handler that catches a second `result()`.
- **Cost.** A `close` in a handler's `finally` [commits a prefix](raised-again-exception-commits-prefix.md#what-remains) again.
- **Test.** `test_handler_commits_although_its_exception_is_received_again` and the test after it in `test_fsspec_failures.py`.

**Reversed.** Sparing the report committed prefixes, so [its `close` raises again](../design/file-commits.md#cost).
