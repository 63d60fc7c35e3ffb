# A rebased mirror kept other writers' files

- **Found by:** a model-run tester.
- **Symptom:** A draft without a base mirrored a directory and was committed with `rebase`. The directory
  mixed the files of three commits.
- **Cause:** A mirror removes the keys of its base, and a rebase applies those removals to another version.
- **Fix:** A finish says whether its writer has mirrored. Such a draft is rebased only if its base was
  `latest` when it began.
- **Cost:** Other rebases give `invalid_argument`, which names that base.
- **Test:** `test_conflicts.py::test_mirror_is_rebased_only_from_latest`.
