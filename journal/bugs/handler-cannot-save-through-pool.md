# An exception handler could not save a file through a pool

- **Found by** a model-run review of the shared check of `close`.
- **Symptom.** A handler opened a file with `to_thread`, and closed it with another. The `close` raised the handler's exception.
- **Cause.** The file recorded only the exceptions of the thread that ran its `open`, so its submitter's looked newer.
- **Fix.** A task inherits the ids of the exceptions that its submitter is handling, and a file that it opens ignores those.
- **Cost.** The id is an attribute of the exception. A reference would keep its traceback's variables for the life of a thread.
- **Test.** `test_handler_saves_a_file_through_a_pool` in `test_fsspec_failures.py` and `test_draft_files.py`.

**Replaced.** [Only the opener commits a file](../design/file-commits.md), so one job must open and close it.
