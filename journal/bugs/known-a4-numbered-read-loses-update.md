# A read by number lost an update

- **Found by** a model-run review of the manual's exceptions, reproduced by a model-run tester.
- **Symptom.** A file read by number, by listed URL or before a named draft overwrote a later change.
- **Cause.** Only reads of `latest` were recorded, and named drafts were not checked.
- **Fix.** Every read counts, and a named draft on `latest` is checked. An [earlier
  version](resume-from-earlier-version-cannot-save.md) that the program selects conflicts only with changes after the read.
- **Cost.** A write after a read by number can raise `ConflictError`.
- **Test.** `test_read_by_number` and `test_read_before_a_named_draft` in `test_fsspec_conflicts.py`.
