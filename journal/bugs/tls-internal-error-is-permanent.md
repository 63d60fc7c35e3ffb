# A peer's TLS `internal_error` alert was `permission_denied`

- **Found by:** the model-run review of the source's permanent errors.
- **Symptom:** Three such alerts from an S3 store failed `verify`.
- **Cause:** Every TLS failure but a damaged record counted as a refusal of credentials.
- **Fix:** That alert is `unavailable`.
- **Cost:** None.
- **Test:** `test_virtual_hosted_bucket_through_a_proxy`.
