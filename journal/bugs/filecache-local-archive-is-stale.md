# `filecache::` was stale above a local archive that was copied from a cache

- **Found by** a model-run tester.
- **Symptom.** A program copied a cached archive with `shutil.copy2` and rewrote it. `check_files=True` did not detect the change.
- **Cause.** `copy2` copies extended attributes, and `find_archive_etag` trusted the ETag attribute of any file.
- **Fix.** Only a file that one of the two caches has opened has an ETag.
- **Cost.** An archive that is opened by the path from `open_local` is a local file, with fsspec's own checks, as in e71df29.
- **Test.** `test_file_cache_detects_a_changed_local_copy_of_an_archive` in `test_fsspec_versions.py`.
