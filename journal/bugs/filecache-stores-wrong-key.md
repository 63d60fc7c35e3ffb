# `filecache::` stored old bytes under the newest key

- **Found by** a model-run tester.
- **Symptom.** With `check_files=True`, `open_files` returned an earlier version, and so did every later user of the directory.
- **Cause.** `open_many` downloads first and calls `ukey` afterwards, which moves the view.
- **Fix.** `open_many` runs with a copy of the target whose view is fixed, at the newest version if `check_files` is set.
- **Cost.** That method of fsspec's class is wrapped.
- **Test.** `test_file_cache_opens_several_files_of_the_newest_version` and
  `test_file_cache_stores_the_key_of_the_downloaded_content` in `test_fsspec_versions.py`.
