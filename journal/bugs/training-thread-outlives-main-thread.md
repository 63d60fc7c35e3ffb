# A loader failed once the main thread had ended

**Found by:** a model-run tester, as a lead that the fix's test then reproduced.

**Symptom:** `RuntimeError: cannot schedule new futures after interpreter shutdown`.

**Cause:** Python closes all thread pools when the main thread ends.

**Fix:** The announcement then runs in the calling thread.

**Cost:** It counts as waiting time there.

**Test:** `test_training_thread_outlives_the_main_thread` in tests/python/test_loader_calls.py.
