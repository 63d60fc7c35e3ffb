# A cache above an archive whose `fo` is an `OpenFile` keeps its first version

- **Found by** a model-run tester.
- **Symptom.** `filecache` with `target_options={"fo": fsspec.open("tidepool://DATASET/a.zip")}` returns the old member after a publication, even
  with a new `OpenFile` and `check_files=True`.
- **Cause.** The `repr` of an `OpenFile` has only its path, so fsspec reuses the layer. `_caches_unnumbered_archive` accepts only a `str`.
- **No fix was attempted.** Recreating the target would reuse the first `OpenFile`, and removing layers from the instance cache has caused
  [regressions](freed-layer-closes-archive.md).
- **Workaround.** Pass the URL as `fo`.
- **Test.** `test_cache_above_an_archive_open_file_resolves_latest_again` in `test_fsspec_versions.py` is expected to fail.

**Closed.** Such a cache is refused when it is created, unless it skips the instance cache, and `dir://` is rebuilt for each request.
The tests are in `test_fsspec_archive_layers.py`.
