# Writers within one draft overwrote each other

- **Found by** a model-run tester.
- **Symptom.** Four exclusive creations succeeded, and three of four appends were lost.
- **Cause.** Only the commit checked conflicts, against other commits.
- **Fix.** A draft counts each key's changes, and `close` requires the count of its `open`.
- **Cost.** One integer for each changed key.
- **Test.** `test_overlapping_writers_in_a_transaction` in `test_fsspec_failures.py`.
