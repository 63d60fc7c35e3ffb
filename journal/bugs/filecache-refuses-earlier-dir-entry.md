# `filecache::dir://` with `same_names=True` refused a directory of e71df29

- **Found by** a model-run tester.
- **Symptom.** Each read raised the error for a name that holds other content, although the file was unchanged.
- **Cause.** The [new reader](filecache-rewrites-its-copies.md) stores an entry under the path below `dir://`, and took fsspec's entry,
  whose key is the layer's path, for that of another file.
- **Fix.** An entry under either key belongs to the file, so its copy is downloaded again.
- **Cost.** None.
- **Test.** `test_named_file_cache_replaces_an_entry_that_fsspec_stored` in `test_fsspec_versions.py`.
