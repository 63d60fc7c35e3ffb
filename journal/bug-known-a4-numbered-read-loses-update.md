# A read by number lost an update

- **Found by** a model-run review of the manual's exceptions, reproduced by the model-run tester `files`.
- **Symptom.** A file read by number, by listed URL or before a named draft overwrote a later change.
- **Cause.** Only reads of `latest` were recorded, and named drafts were not checked.
- **Fix.** Every read counts, and a named draft on `latest` is checked. Checkpoint files are exempt, or a resume from an earlier
  version could never save.
- **Cost.** Writing back an earlier version's content conflicts; `cp` does not.
- **Test.** `test_read_by_number` and `test_read_before_a_named_draft` in `test_fsspec_conflicts.py`.
