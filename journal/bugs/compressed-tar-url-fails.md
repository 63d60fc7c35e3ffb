# `tar://` could not open a compressed tar above `tidepool://`

- **Found by** a model-run tester.
- **Symptom.** `tar://member::tidepool://data/a.tar.gz` raised `tarfile.ReadError`.
- **Cause.** The layer infers the compression from an attribute of the file, and Tidepool's file had no name.
- **Fix.** A file from fsspec has its key as `original`, which only that layer reads. Libraries take `name` or `path` for a local path.
- **Cost.** As with other stores, an uncompressed tar with the suffix of a compression cannot be opened by that URL.
- **Test.** `test_tar_url_infers_compression_from_the_key` in `test_fsspec_versions.py`.
