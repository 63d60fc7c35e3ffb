# A writer on `latest` joined an attempt on a numbered base

- **Found by:** a model-run tester.
- **Symptom:** Its commit succeeded, and `latest` lost the objects of the versions after that base.
- **Cause:** The join accepted `latest` for any attempt with a base.
- **Fix:** Writers must agree on whether the base is `latest`, in both directions.
- **Cost:** Writers that disagree get `conflict`.
- **Test:** `test_conflicts.py::test_writers_of_an_attempt_must_agree_on_latest`.
