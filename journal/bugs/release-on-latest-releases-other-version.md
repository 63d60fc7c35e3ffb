# `pin release DATASET@latest` released an earlier version's pin

- **Found by:** A model-run tester.
- **Symptom:** The command succeeded for a pin of the deleted version 1, and `gc` freed that version.
- **Cause:** An explicit `latest` parses like a path without a version, which selects the whole dataset.
- **Fix:** The pin commands resolve an explicit `latest` to its number.
- **Cost:** One listing of versions.
- **Test:** `test_pin_commands_apply_only_to_the_given_version` in `test_lifecycle.py`.
