# An interrupted download truncated a cached file

- **Found by** a model-run tester.
- **Symptom.** `simplecache::` and `filecache::` returned a prefix after a restart.
- **Cause.** `get_file` wrote to the final path.
- **Fix.** A new or cached local file is renamed into place when complete.
- **Cost.** A killed download leaves a hidden temporary file.
- **Test.** `test_download_appears_only_when_complete` in `test_fsspec_failures.py`.
