# An import was lost when its S3 object version expired

- **Found by:** a model-run comparison of the manual with the promise of durability.
- **Symptom:** After an import with default options, the deletion of the object version made the acknowledged object unreadable.
- **Cause:** Objects with a version id stayed in place by default. Versioned buckets commonly expire their noncurrent versions.
- **Fix:** An import copies by default. With `--in-place`, the operator makes the originals part of the source tier. Their
  deletion then destroys the only copy, which no reader can repair.
- **Rejected:** Reading the lifecycle rules proves nothing about later rules or a user's deletion. A legal hold needs object lock
  and write access to another's bucket. Neither was built.
- **Cost:** A default import of a versioned bucket needs the space and time of a copy.
- **Test:** `test_import.py::test_version_survives_an_expired_original`.
