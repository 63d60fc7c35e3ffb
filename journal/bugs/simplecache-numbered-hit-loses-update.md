# A `simplecache::` hit by number lost an update

- **Found by** a model-run tester.
- **Symptom.** A value that derived from a cached copy of `DATASET@1/KEY` replaced a later change.
- **Cause.** The hit did not reach the target, so no read was recorded.
- **Fix.** The hit resolves the version and records the read. A deleted version has no fingerprint, so its hit records an unknown
  one, and a write conflicts with any change after the hit.
- **Cost.** An instance's first hit for a version needs the metadata service.
- **Test.** `test_numbered_simple_cache_hit_counts_as_a_read` in `test_fsspec_versions.py`.
