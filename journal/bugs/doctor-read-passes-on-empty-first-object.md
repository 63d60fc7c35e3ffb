# `doctor --read` passed without reading

- **Found by:** a model-run tester.
- **Symptom:** With every blob missing, the check was `ok` for a dataset whose first key is `_SUCCESS`.
- **Cause:** It read the first object, and an empty one needs no blob.
- **Fix:** It reads the first object that is not empty, and fails if there is none.
- **Cost:** A prefix with only empty objects fails the check.
- **Test:** `test_doctor.py::test_read_check_skips_empty_objects`.
