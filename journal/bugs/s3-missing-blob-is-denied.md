# A missing blob was `permission_denied` with the documented reader policy

- **Found by:** the model-run comparison of the manual's promises.
- **Symptom:** The manual promised `malformed_data` and exit code 6 for a missing blob, and `permission_denied` on another page.
- **Cause:** Amazon documents status 403 for a missing key unless the caller has `s3:ListBucket`. Only `Stat` followed a denial
  with a listing, and the readers' policy allowed none.
- **Fix:** A denied read lists its key too. The policy allows listings whose prefix is as deep as a blob's key, so it does not
  reveal other datasets' blob names.
- **Cost:** One more request for a denied read. Operators must add the statement.
- **Test:** `S3BackendTest.AListingShowsThatADeniedObjectIsMissing`.
  `test_a_reader_with_the_documented_policy_reports_a_missing_blob` checks the policy on MinIO, which then answers 404 by itself.
