# `publish` omitted a file that moved during the scan

- **Found by:** a model-run tester, as a lead. The test reproduces it.
- **Symptom:** A file that moved from a later subdirectory into an earlier one was in no version, and the command exited 0.
- **Cause:** Directories are listed one at a time, while earlier ones upload.
- **Fix:** After the scan, each directory whose timestamps changed is listed again. Other names give `conflict`.
- **Cost:** A file that is added during a publish or a directory import now fails it. One `stat` and one path in memory for each
  directory.
- **Test:** `test_publish.py::test_file_that_moves_into_a_listed_directory_is_not_omitted`.
- **First attempt:** It compared only names. A model-run tester moved a file over another, so inodes count too.
