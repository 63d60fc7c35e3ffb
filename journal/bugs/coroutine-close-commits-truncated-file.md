# A coroutine's delegated close committed a prefix

- **Found by** a model-run tester.
- **Symptom.** `to_thread(file.close)` in a `finally` committed under `shield`, `gather` or `run_coroutine_threadsafe`.
- **Cause.** A new task captured no exception, and a coroutine's older state hid that of its pool task.
- **Fix.** A task that is created during an exception captures it, and the newer state applies.
- **Cost.** The event loop's `create_task` is wrapped.
- **Test.** `test_coroutine_closes_in_a_thread_during_an_exception` in `test_fsspec_failures.py`.
