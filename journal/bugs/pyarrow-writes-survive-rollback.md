# pyarrow's writes through an earlier instance survived a rollback

- **Found by** a model-run test.
- **Symptom.** `write_dataset` and `copy_files` in a transaction committed by themselves if their instance predated it, as did a
  `file_visitor`'s writes.
- **Cause.** The transaction was in the caller's context, which pyarrow's threads lack.
- **Fix.** The search for the waiting caller also yields its transaction: from the context of a task or job, and by its owner for
  a thread. A scan has no Python frame, so it uses the transaction of the instance's last caller, which has just listed its files.
- **Cost.** Concurrent pyarrow writes through one instance are refused unless they are in the same transaction, or in none. A scan
  of a dataset object from before the transaction, through an instance that the transaction has not used, still reads the
  published files.
- **Test.** `test_write_dataset_through_an_earlier_instance` and `test_copy_files_and_visitor_roll_back` in
  `test_fsspec_uncommitted_state.py`.
