# `simplecache::` above an archive returned a stale member

- **Found by** a model-run tester.
- **Symptom.** `simplecache::zip://member::tidepool://...` returns the member of an earlier version.
- **Cause.** Only a layer whose direct target is Tidepool validates its copies.
- **Fix.** A copy's default name includes the options of the layers below, and so the version number. Without a number, or with other
  names in a shared directory, a file cannot be opened for such a layer, so it stores no copy.
  `zip://member::simplecache::tidepool://...` is current.
- **Cost.** That refusal. An archive that the program opens itself and passes as `fs=` is not seen: as with any store, the copy's name
  does not identify the archive, so each needs its own directory.
- **Test.** `test_cache_detects_a_changed_archive` and `test_simple_cache_above_another_layer_is_refused` in `test_fsspec_versions.py`.
