# `write_dataset` replaced a table that its check had not seen

- **Found by** a model-run test.
- **Symptom.** Through a long-lived instance, `existing_data_behavior="error"` replaced another job's table, and
  `"delete_matching"` mixed the two.
- **Cause.** pyarrow listed the destination in the pinned version, and no listing or `info` was recorded.
- **Fix.** Those two listings resolve `latest` again. For other callers, [a listing or a failed lookup protects the files that it
  omitted](../design/fsspec-one-writer.md#listings-as-reads).
- **Cost.** An instance keeps 8 bytes for each listed entry and about 100 for each absent path. Its first change below a listed
  directory lists that again.
- **Test.** `test_write_dataset_checks_the_newest_version` and `test_file_below_an_absent_path_is_not_replaced` in
  `test_fsspec_listings.py`.
