# A recovery replaced a restored record by its tombstone

- **Found by:** a model-run tester, as a regression of [the repair from the catalog](recover-accepts-damaged-record-of-release.md).
- **Symptom:** A backup from before the upgrade was restored just after one of its versions was collected. That version was listed, and unreadable.
- **Cause:** The catalog's copy replaced the record, which had no checksum, although a tombstone has no manifest.
- **Fix:** A version's tombstone replaces no record.
- **Cost:** Such a record is checked only against its path.
- **Test:** `test_tombstone_does_not_replace_a_record_without_a_checksum` in `test_partial_restore.py`.
