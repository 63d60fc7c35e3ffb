# A mirror of the prefix `train` removed `train2/` and `train.json`

- **Found by:** a model-run tester, as a lead.
- **Symptom:** `write_directory(directory, "train", mirror=True)` removed keys outside `train/`.
- **Cause:** The library's prefix is plain text. Only the command line appends a slash.
- **Fix:** A mirror refuses a prefix that does not end with a slash. Appending one was rejected, because the
  same call without `mirror` would then write other keys.
- **Cost:** Such calls must add the slash, or call `remove`.
- **Test:** `test_conflicts.py::test_mirror_refuses_a_prefix_that_is_not_a_directory`.
