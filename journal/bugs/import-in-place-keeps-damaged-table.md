# An import in place kept the base's damaged checksum table

- **Found by:** A model-run tester.
- **Symptom:** `import --in-place --base latest` succeeded, and the object stayed unreadable however often it was repeated.
- **Cause:** An equal version id or ETag proves the original's content, so the importer skipped all verification. The checksum table is a blob in the source, and can be damaged by itself.
- **Fix:** Every reuse verifies the tables. If one is damaged, the original is read again.
- **Cost:** Such an import reads 0.2% of the kept bytes.
- **Test:** `test_base_in_place_replaces_a_damaged_checksum_table`.
