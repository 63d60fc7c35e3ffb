# `import --copy` left its objects in place

- **Found by:** a model-run tester.
- **Symptom:** A writer that had imported in place was repeated with `--copy`. It succeeded, and the version
  was lost with the originals.
- **Cause:** A repeated finish was compared by keys, sizes and checksums, and the first fragment stayed.
- **Fix:** A finish carries a hash of the locations of its originals. A repetition succeeds only if the
  recorded fragment depends on the same originals or on none. Comparing the manifests at the service was
  rejected, because a committed fragment's pages may be collected.
- **Cost:** The repetition gives `conflict` after its copy, and needs another attempt token.
- **Test:** `test_conflicts.py::test_repeated_import_must_depend_on_the_same_originals`.
