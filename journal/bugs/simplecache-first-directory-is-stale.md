# simplecache preferred an outdated read-only copy

- **Found by** a model-run tester.
- **Symptom.** With several directories, a read returned old bytes and the next write erased an update.
- **Cause.** Only the last directory's copy was updated.
- **Fix.** A path without a number gets a local name that no earlier directory has.
- **Cost.** Earlier directories serve only numbered paths.
- **Test.** `test_simple_cache_skips_an_outdated_read_only_copy` in `test_fsspec_versions.py`.
