# `recover` during a restore drops a named pin

- **Found by:** the model-run tester `restores`.
- **Symptom:** `recover` ran on an intact catalog before a restore had copied `pins/`. It exited with 0 and
  omitted the pin, as did a second run after the restore. `gc` freed the deleted version that the pin held.
- **Cause:** `CheckNoRecordIsMissing` requires only the records of visible versions.
- **Fix:** Open. No fix was attempted.
- **Test:** `test_recover_during_restore_keeps_named_pin` in `test_recovery_open_issues.py`, which is expected
  to fail.
