# A layer above an archive whose `fo` is a URL keeps its first version

- **Found by** a model-run tester.
- **Symptom.** `filecache` or `dir` with `target_options={"fo": "tidepool://..."}` returned the old member after a publication.
- **Cause.** `creates_tidepool_target` examined only `target_protocol`, so fsspec reused the layer with its first archive.
- **Fix.** For a cache directly above a zip or tar archive, it also examines `fo`, unless that has a version number.
- **Cost.** Each such request opens the archive again, as with a chained URL.
- **Failed attempt.** The same rule for every layer and URL removed `dir://` from fsspec's instance cache, which repeated two rows of
  [an earlier regression](freed-layer-closes-archive.md): the archive's finalizer closed an open member, and a cache above each new `dir://`
  kept its own copies. A numbered tar was also indexed for each request: 20 hits with 5,000 members took 4.0 s instead of 0.2 s.
- **What remains.** `dir://` above such an archive, and a chain of layers that contains it, keep the first version. Use a version number.
- **Test.** `test_layer_above_an_archive_url_resolves_latest_again` in `test_fsspec_versions.py`, whose `dir` case is expected to fail.
  `test_open_member_outlives_its_directory_layer_above_an_archive_url` and `test_cache_above_equal_archive_directories_reuses_its_storage`
  cover the attempt's regressions.

**Closed.** Every layer above such a URL, at any depth, is rebuilt for each request. The attempt's regressions do not return, because a
member references its `dir://` layer and a numbered URL stays cached. The tests are in `test_fsspec_archive_layers.py`.
