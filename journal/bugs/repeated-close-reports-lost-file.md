# A repeated close reported a lost file

- **Found by** a model-run tester.
- **Symptom.** After an outage, a second `close` or `end_transaction` returned with nothing stored.
- **Cause.** The first call had aborted the draft and marked the object ended.
- **Fix.** Each later call raises `ConflictError`. A failed file stays open, because a text wrapper skips the `close` of a closed
  one.
- **Cost.** The caller writes again from the start.
- **Test.** `test_repeated_close_raises` and `test_repeated_end_of_a_transaction_raises` in `test_fsspec_failures.py`.
