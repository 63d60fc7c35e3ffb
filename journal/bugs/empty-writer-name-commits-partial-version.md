# An empty name in `--commit-writers` committed a partial version

- **Found by:** a model-run tester.
- **Symptom:** With an unset variable, `"0,$OTHER"` published only writer 0, and retention deleted the complete version.
- **Cause:** CLI11 drops empty items when it splits a value, before any validator runs.
- **Fix:** `--commit-writers`, `--only` and `init --host` split their values themselves, and refuse an empty item. `init` had issued
  certificates without the unset name, and never replaces one.
- **Cost:** A trailing comma is a usage error.
- **Test:** test_empty_list_item_is_refused.
