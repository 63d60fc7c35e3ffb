# The callback of a failed task committed a prefix

- **Found by** a model-run tester.
- **Symptom.** `add_done_callback(lambda _: file.close())` committed the truncated file of a task that had raised.
- **Cause.** No exception is active in the callback of an asyncio task, or of a future that has already failed.
- **Fix.** `close` finds the future on the call stack, and treats its error or cancellation as active.
  `call_soon`, `call_soon_threadsafe` and `call_at` pass an active exception on to their callback, unless they get a `context`, as
  the steps of tasks do.
- **Cost.** Such a callback discards any file that it closes and has not opened, as an `except` block does. A step of the event loop
  takes 2.3 µs instead of 2.0.
- **Test.** `test_callback_of_a_failed_task_discards_the_file` in `test_fsspec_failures.py`.
