# A copied file moved the original's position

**Found by:** a model-run tester.

**Symptom:** After `copy.copy`, 5,908 of 10,000 tokens came from another offset.

**Cause:** Two buffered readers shared one raw reader.

**Fix:** A copy gets its own raw reader.

**Cost:** None.

**Test:** `test_copied_file_has_its_own_position` in tests/python/test_reads.py.
