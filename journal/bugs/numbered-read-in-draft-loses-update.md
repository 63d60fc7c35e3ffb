# A read by number missed a change in its draft

- **Found by** a model-run tester.
- **Symptom.** A value from a listed URL erased another thread's write in the same transaction.
- **Cause.** The draft checked only reads of `latest`.
- **Fix.** A caller's first change of a file that it read by number conflicts with earlier changes in the draft.
- **Cost.** A restore over another thread's change in one draft must read that change first.
- **Test.** `test_transaction_checks_lookups_and_numbered_reads` in `test_fsspec_read_tracking.py`.
