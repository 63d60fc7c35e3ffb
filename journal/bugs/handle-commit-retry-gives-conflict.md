# A restarted committer got `conflict` for its own version

- **Found by:** a model-run tester.
- **Symptom:** Repeating `join_draft(handle, name).commit(writers)` raised the error of a refused draft.
- **Cause:** Only an open attempt could be joined by its handle, unlike by its token.
- **Fix:** Both joins accept a committed attempt while its writers' records, its version and its base exist.
  Afterwards the error says that it was committed.
- **Cost:** A writer that joins after the commit gets its `conflict` at its finish rather than at its join.
- **Test:** `test_conflicts.py::test_restarted_committer_gets_its_version_by_handle`.
