# Each `put` into an emptied directory replaced the previous one

- **Found by** a model-run test.
- **Symptom.** After a consumer removed the last file of `inbox`, a producer's `put(FILE, "inbox")` calls all wrote one object
  named `inbox`.
- **Cause.** Since [an earlier fix](removed-directory-still-exists.md), a stored directory ends with its last file. No version
  shows whether another process has removed the directory or only its files.
- **Fix.** `put`, `copy` and `mv` create a directory of this process again if their source is a file, a list or a pattern. For a
  directory as the source, they do so if the program created the target with `mkdir` and has copied a directory into it before.
- **Cost.** `exists` and `ls` still report the emptied directory as absent, and a first copy of a directory takes its name unless
  the target ends in `/`.
- **Rejected.** Keeping every directory of `mkdir`. Libraries call it before each write, so a later rename to a removed path would
  store its files one level deeper.
- **Test.** `test_copy_enters_a_directory_that_another_process_has_emptied` in `test_fsspec_directories.py`.
