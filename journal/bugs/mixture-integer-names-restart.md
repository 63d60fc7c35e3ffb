# A mixture with integer names restarted on a resume

**Found by:** a model-run tester.

**Symptom:** All 80 trained samples were read again.

**Cause:** JSON turned the names into strings, so every dataset looked new.

**Fix:** An integer name is converted as JSON does, so existing states resume. The datasets keep their numeric order. Other types
are refused.

**Cost:** None.

**Test:** `test_integer_names_resume` in tests/python/test_mixture.py.
