# Retention misplaces the end of a save

- **Found by** a model-run tester.
- **Symptom.** A job writes a state file at its start, and last in each save. After a kill, no retained version has a whole save.
- **Cause.** A pass starts at the first repeated file, which is then the last of each save.
- **Status.** Open, with an expected failure. A job that writes the state file first in each save makes the same commits. Save in
  a transaction.
- **Test.** `test_retention_keeps_a_save_whose_last_file_was_written_first` in `test_fsspec_failures.py`.

**Closed.** [Retention now waits for a complete version](../design/partial-version-retention.md). The test is `test_save_whose_last_file_was_written_first_survives`.
