# An exit stack committed a truncated file

- **Found by** a model-run tester.
- **Symptom.** A file was committed after an inner context's exit raised, or when another thread closed it in a `finally`.
- **Cause.** `sys.exception()` is empty in both cases.
- **Fix.** `close` also looks at the arguments of the `__exit__` calls above it. A thread or task
  [carries the files](../design/fsspec-delegation.md) that a `close` by its submitter would discard. `Draft.open` got the check of `sys.exception()`, which its wrappers need.
- **Cost.** A stack walk at `open` and `close`, and at each submission while a file is open. A submission at first also visited every
  open file, and took 1,100 µs with 500 of them. It now does so only during an exception, and otherwise takes 60 µs with 1 or 500.
- **Test.** `test_exception_from_an_exit_stack_discards_the_file` and `test_close_in_another_thread_during_an_exception` in
  `test_fsspec_failures.py`.
