# A bucket at its quota gave errors that were not retryable

- **Found by:** a model-run tester of the core.
- **Symptom:** Once a MinIO bucket reached its quota, a publish failed at once with `invalid_argument`. A full source must give the
  retryable `storage_full`.
- **Cause:** Only status 507 counted as a full store. MinIO reports a quota with status 400, and Ceph with 403.
- **Fix:** Their codes map to `storage_full`. Ceph's is from its source, and is untested.
- **Cost:** Such a write now retries for `retry_timeout`.
- **Test:** `test_publish_to_a_bucket_at_its_quota_gives_a_retryable_error`.
