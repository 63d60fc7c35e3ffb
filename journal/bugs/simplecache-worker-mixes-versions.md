# A pickled `simplecache::` layer mixed versions

- **Found by** a model-run tester.
- **Symptom.** A worker read the files of one `open_files` call from different versions.
- **Cause.** The pickle held only the layer's arguments, so each copy resolved `latest` again.
- **Fix.** A `copyreg` reducer adds the target instance, with its versions.
- **Cost.** Each copy pins those versions.
- **Test.** `test_pickled_simple_cache_keeps_its_version` in `test_fsspec_versions.py`.
