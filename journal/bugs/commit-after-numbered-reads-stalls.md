# A commit after reads by number stalled

- **Found by** a model-run tester.
- **Symptom.** Removing 1000 files that had been read by version number took 25 s with 200 versions.
- **Cause.** The commit listed the versions and opened one for each read.
- **Fix.** One listing, and one open for each distinct version.
- **Cost.** A version that is deleted between the listing and the open yields a `ConflictError`, without a search of older
  ones.
- **Test.** `test_commit_after_numbered_reads_lists_versions_once` in `test_fsspec_read_tracking.py`.
