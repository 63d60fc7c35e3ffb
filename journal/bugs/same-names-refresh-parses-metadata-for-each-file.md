# `filecache` with `same_names=True` parsed its metadata for each changed file

- **Found by** a model-run tester.
- **Symptom.** One `cat` of 2,000 changed files took 19 s, and their first read 1.3 s.
- **Cause.** `_list_name_owners` parsed the whole metadata file for each existing copy.
- **Fix.** A call parses it again only if its inode, modification time or size has changed.
- **Cost.** One `stat` for each changed file. The scan of the entries in memory remains.
- **Test.** `test_refresh_of_named_copies_does_not_load_metadata_for_each_file` in `test_fsspec_versions.py`.
