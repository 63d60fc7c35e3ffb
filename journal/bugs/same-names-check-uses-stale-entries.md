# `filecache::` with `same_names=True` replaced a copy of another layer

- **Found by** a model-run tester, as a gap in [the first fix](same-names-member-is-replaced.md).
- **Symptom.** If the layers of two archives or two threads both existed before the first read of a name, the second read replaced the
  content behind the first one's local path.
- **Cause.** The check used the layer's own entries, which it reloads only after `cache_check` seconds, and it preceded the download.
- **Fix.** A new copy is created by a hard link, which fails if the name exists. Before a replacement, the check also reads the stored
  entries, and the key in an extended attribute of the copy, whose entry may not be saved yet.
- **Cost.** A refusal follows the download. A replacement parses the entry file once more.
- **Limit.** In a directory without hard links or extended attributes, two simultaneous first reads of one name are not detected.
- **Test.** `test_named_file_cache_sees_the_entries_of_another_layer` and `test_named_file_cache_refuses_the_name_of_a_concurrent_read`
  in `test_fsspec_versions.py`.
