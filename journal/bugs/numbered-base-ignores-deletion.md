# A commit on a numbered base undid the deletion of `latest`

- **Found by:** a model-run tester.
- **Symptom:** A draft began on version 2, version 2 was deleted, and the commit made its objects `latest`
  again.
- **Cause:** The commit compared the dataset only if the newest number had increased.
- **Fix:** It compares whenever the newest version is another one. If no version is left, the commit still
  succeeds, because a draft pins its base and replaces nothing.
- **Cost:** Such a commit gives `conflict`.
- **Test:** `test_conflicts.py::test_numbered_base_conflicts_with_the_deletion_of_latest`.
