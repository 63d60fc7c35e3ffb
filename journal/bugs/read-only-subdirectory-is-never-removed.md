# `publish_directory` leaked each read-only subdirectory

- **Found by** a model-run test.
- **Symptom.** For a user other than root, each save that copied a directory of mode 0555 left that copy in `$TMPDIR`.
- **Cause.** The removal ignored its errors, and then removed the lock by which a later call finds the directory.
- **Fix.** It first makes each subdirectory writable, without following links, and keeps the lock while files remain.
- **Cost.** One more traversal.
- **Test.** `test_read_only_subdirectory_is_removed`.
