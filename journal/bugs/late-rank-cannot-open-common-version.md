# A late rank could not open the common version

**Found by:** a model-run tester.

**Symptom:** With a retention of 1 and a publish between two opens, rank 1 got `NotFoundError`.

**Cause:** Ranks shared the number, which retention had deleted although rank 0 pinned it.

**Fix:** They share the version's handle.

**Cost:** None.

**Test:** `test_late_rank_opens_the_version_that_retention_deleted` in tests/python/test_rank_agreement.py.
