# The adoption ignored the checksum table of an imported object

- **Found by:** a model-run test of the [content audit](adoption-ignores-wrong-bytes.md).
- **Symptom:** A restore damaged the checksum table of an object that was imported in place. `gc --adopt` freed the intact predecessor, and no version was readable.
- **Cause:** The audit skipped imported segments, although their tables are in inherited blobs. The comparison of two versions also took two imports of one file for the same stored bytes.
- **Fix:** The audit verifies the table of an imported segment. Two extents are shared only if their tables have the same location too.
- **Rejected:** Comparing the tables by `PageReference::GetId`, which identifies content, and so is equal for both imports.
- **Cost:** One read for each imported segment in which versions differ. The originals are still not read.
- **Test:** `test_adoption_is_refused_while_the_checksum_table_of_an_import_has_wrong_bytes`.
