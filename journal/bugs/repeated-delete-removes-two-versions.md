# A repeated deletion by name deleted two versions

- **Found by:** a model-run tester.
- **Symptom:** `delete DATASET@NAME` exited with 75 and took effect. Its repetition deleted the next version
  of that name.
- **Cause:** Each call resolved the name to its newest visible version.
- **Fix:** A deletion accepts a name only if exactly one version in the catalog has it. Deleted versions count
  until their tombstones expire, which covers a version that is published between the two calls for the
  documented time of retries.
- **Cost:** A reused name gives `conflict`, and needs the number.
- **Test:** `test_version_names.py::test_deletion_by_name_never_moves_to_another_version`.
