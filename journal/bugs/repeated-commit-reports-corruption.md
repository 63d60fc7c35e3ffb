# A repeated publish reported a malformed manifest

- **Found by:** a model-run tester.
- **Symptom:** With `--keep 1`, the repetition of a successful `publish --base latest --attempt` exited with 6
  once its base was collected.
- **Cause:** A committed attempt does not pin its base, and the service sent the base's empty manifest root.
- **Fix:** The join gives a `conflict` that names the published version, if the base or that version is
  collected. So does a directory upload whose base is collected meanwhile. Using the published version as the
  base was rejected: removals and mirrors would differ from those of the first run.
- **Cost:** That repetition exits with 5 rather than 0.
- **Test:** `test_conflicts.py::test_repeated_publish_names_its_version_after_the_base_is_collected`.
