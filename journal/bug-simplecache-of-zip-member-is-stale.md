# `simplecache::` above an archive returns a stale member

- **Found by** the model-run tester `thooks`.
- **Symptom.** `simplecache::zip://member::tidepool://...` returns the member of an earlier version.
- **Cause.** Only a layer whose direct target is Tidepool validates its copies.
- **Fix.** Open. `zip://member::simplecache::tidepool://...` is current.
- **Test.** `test_simple_cache_detects_a_changed_archive` in `test_fsspec_versions.py`.
