# A first draft failed after its process had changed its user

- **Found by:** a model-run CI, before any release.
- **Symptom:** `publish` raised `ModuleNotFoundError` for `concurrent.futures.thread` if the new user could not read Python's library.
- **Cause:** The fix for a first use in an exit handler had postponed that import until the first draft.
- **Fix:** `import tidepool` imports the module, unless the main thread has ended.
- **Cost:** None.
- **Test:** `test_shared_directory.py`, whose publishers change their user.
