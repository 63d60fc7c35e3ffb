# A named draft's commit left the view stale

- **Found by** a model-run tester.
- **Symptom.** An instance read old bytes after its own draft had committed.
- **Cause.** The write stamp advanced only at the write.
- **Fix.** `Draft.finish` and `Draft.commit` advance it too.
- **Cost.** None.
- **Test.** `test_commit_of_a_named_draft_moves_the_view` in `test_fsspec_versions.py`.
