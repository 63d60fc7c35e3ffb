# The first fsspec use failed after the main thread had ended

- **Found by** a model-run tester.
- **Symptom.** In an exit handler or a remaining thread, the first URL raised `RuntimeError: can't register atexit after shutdown`.
- **Cause.** The package imported both executors of `concurrent.futures` to wrap them, and their modules register exit functions.
- **Fix.** An executor is imported when it is wrapped, and skipped if that fails, since the program cannot import it either.
- **Cost.** None.
- **Test.** `test_first_use_after_the_main_thread_has_ended` in `test_fsspec_failures.py`.
