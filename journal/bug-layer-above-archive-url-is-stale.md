# A layer above an archive whose `fo` is a URL kept its first version

- **Found by** a model-run tester.
- **Symptom.** `filecache` or `dir` with `target_options={"fo": "tidepool://..."}` returned the old member after a publication.
- **Cause.** `creates_tidepool_target` examined only `target_protocol`, so fsspec reused the layer with its first archive.
- **Fix.** It also examines the `fo` of a zip or tar archive.
- **Cost.** Each request opens the archive again, as with a chained URL.
- **Test.** `test_layer_above_an_archive_url_resolves_latest_again` in `test_fsspec_versions.py`.
