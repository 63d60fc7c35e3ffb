# A checkpoint save in a metadata outage gave a non-retryable error

- **Found by:** A model-run tester.
- **Symptom:** The failure in `CheckpointException` was the base `TidepoolError`, so a loop that retries `RetryableError` ended the job.
- **Cause:** An error before a save's first collective is postponed to it, and only its text was kept.
- **Fix:** The class of a Tidepool error is kept too.
- **Cost:** None. `async_save` still takes up to twice `metadata_timeout` to fail, since it repeats a failed first listing.
- **Test:** `test_save_during_a_metadata_outage_is_retryable` in `test_checkpoints.py`.
