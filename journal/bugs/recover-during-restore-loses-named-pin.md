# `recover` during a restore drops a named pin

- **Found by:** a model-run tester.
- **Symptom:** `recover` ran on an intact catalog before a restore had copied `pins/`. It exited with 0 and
  omitted the pin, as did a second run after the restore. `gc` freed the deleted version that the pin held.
- **Cause:** `CheckNoRecordIsMissing` requires only the records of visible versions.
- **Fix:** The [same rule](recover-during-restore-loses-older-versions.md) covers pins, releases, deletions and retention settings.
- **Cost:** A refusal, which `--accept-loss` overrides.
- **Test:** `test_catalog_reveals_missing_records` in `test_partial_restore.py`.
