# A refused overwrite was not logged

- **Found by:** A model-run tester.
- **Symptom:** A publisher's PUT over an existing blob gave 412 and no audit line.
- **Cause:** Both protocols turned the missing role into a condition, after the check that logs.
- **Fix:** Both commit through one function, which logs the refusal.
- **Cost:** A publisher's retry of an upload whose response was lost is logged too. The status stays 412,
  which that retry needs.
- **Test:** `test_grants.py::test_refused_overwrite_is_logged`.
