# A signal handler's save joined the interrupted one

- **Found by** a model-run tester.
- **Symptom.** A preemption checkpoint was acknowledged and absent, or the handler deadlocked.
- **Cause.** The handler's transaction nested in the one that it interrupted, on the same thread.
- **Fix.** A frame above the transaction's start that received its own caller's frame is a signal handler. Its changes commit
  separately.
- **Cost.** A short stack walk for each call in a transaction of the main thread.
- **Test.** `test_signal_handler_commits_by_itself` in `test_fsspec_failures.py`.
