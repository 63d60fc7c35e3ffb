# An instance could not remove its own appended file

- **Found by** a model-run test.
- **Symptom.** An instance listed or copied a directory, created a log there with mode `"a"`, and removed the directory. The removal
  raised `ConflictError`, "another process has created".
- **Cause.** A listing exempts content that the process has read or written, but an append to an unread file left no record.
- **Fix.** An append to an absent file or to known content records its result as known content.
- **Cost.** 63 bytes of memory for each such file.
- **Rejected.** Recording every append, which would allow the removal of another process's unlisted lines.
- **Test.** `test_own_appended_file_is_removed` and `test_append_does_not_allow_removal_of_unlisted_content` in
  `test_fsspec_listings.py`.
