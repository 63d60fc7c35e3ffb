# An exit handler committed a truncated file

- **Found by** a model-run review of the ways in which a file is closed.
- **Symptom.** After an uncaught exception, `atexit.register(file.close)` replaced the file with its prefix.
- **Cause.** Exit handlers run before finalization, with no active exception.
- **Fix.** In an exit handler, the exception that has ended the program counts as active.
- **Cost.** A log that an exit handler closes is discarded after a crash, as in a `finally`.
- **Test.** `test_exit_handler_commits_only_without_a_crash` in `test_fsspec_failures.py`.
