# `get` named a file before its content was on disk

- **Found by:** a model-run tester.
- **Symptom:** After a crash of the file system, 8 s after `get` had succeeded, a new file had its name and no bytes.
- **Cause:** The sync was a separate method of `OutputFile`, which `get` did not call.
- **Fix:** `OutputFile::Commit` syncs the file before it renames it.
- **Rejected:** One `syncfs` at the end, which leaves the same files after a crash during the command.
- **Cost:** One serial `fsync` for each file. 3,000 files of 4 KiB took 2.2 to 4.2 s, against 0.2 to 0.3 s with e71df29, in three
  alternating runs on a loaded machine.
- **Test:** `OutputFileTest.GetsItsNameOnlyOnceItIsDurable`.
