# A job that resumes from an earlier version cannot save

- **Found by** the model-run tester `filesystem`.
- **Symptom.** After a read of `DATASET@1/model.pt`, a write of that file raises `ConflictError` without a concurrent writer.
- **Cause.** A numbered read is expected even if the file had changed before it. Only known checkpoint names are exempt.
- **Status.** Open. Read the latest file and write it through one new instance.
- **Test.** `test_write_after_reading_earlier_version` in `test_fsspec_open_issues.py`, expected to fail.
