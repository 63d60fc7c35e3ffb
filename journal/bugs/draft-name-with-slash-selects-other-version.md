# A draft name with a slash selected another version

- **Found by:** A model-run tester.
- **Symptom:** After `publish --draft 2/`, `delete model@2/` deleted version number 2, which had another name.
- **Cause:** A path ends its version at the first slash, and a draft name could contain one.
- **Fix:** A new draft name cannot.
- **Cost:** A program that uses such names must change its separator. Stored versions keep theirs, and open by number.
- **Test:** `test_name_with_a_slash_is_refused` in `test_version_names.py`.
