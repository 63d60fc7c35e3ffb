# Equal retention settings of many ranks blocked for minutes

- **Found by:** a model-run tester, in the fix of delayed settings.
- **Symptom:** 384 concurrent calls took 104 s instead of 1 s.
- **Cause:** Only one setting applied for each sequence number, and all others were repeated.
- **Fix:** A request whose number is used succeeds if the current setting equals its own.
- **Cost:** None.
- **Test:** `LateRequestTest.EqualRetentionSettingsShareTheirRecords`.
