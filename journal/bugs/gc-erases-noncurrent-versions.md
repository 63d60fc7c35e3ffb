# Collection erased a versioned bucket's backup

- **Symptom:** In a versioned bucket, `gc` erased every version of a blob, including the noncurrent ones that the bucket's owner kept as a backup.
- **Cause:** `s3.keep_deleted_versions` was `false` by default, so that a deletion frees space.
- **Fix:** 1bcd1de1 made it `true`. A deletion only adds a delete marker, and `gc` counts no bytes as freed for it.
- **Cost:** The space returns only through a lifecycle rule. `false` frees it at once, but needs a listing for each key and the permissions
  `s3:DeleteObjectVersion` and `s3:ListBucketVersions`.
- **Test:** `test_s3_source.py::test_collection_reports_what_a_versioned_bucket_frees`.
