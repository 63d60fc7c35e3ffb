# `simplecache` above `dir://` above an archive returned an earlier version's member

- **Found by** a model-run tester.
- **Symptom.** With one `cache_storage`, a member of a second version had the content of the first.
- **Cause.** The cache searched for an archive only directly below itself, so the copy's name was that of the member's relative path.
- **Fix.** It searches below all layers. The name includes the archive's content and the path of each `dir://` layer.
- **Cost.** `same_names` and `cache_mapper` with a `cache_storage` are refused there, as they are directly above an archive.
- **Test.** `test_simple_cache_above_an_archive_directory_detects_changes` and `test_simple_cache_separates_the_directories_of_an_archive`
  in `test_fsspec_versions.py`.
