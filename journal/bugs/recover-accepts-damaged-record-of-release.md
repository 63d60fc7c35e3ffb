# `recover` applies a damaged record from before the upgrade

- **Found by:** a model-run tester.
- **Symptom:** A flipped bit changed the count from 5 to 1 in a retention record that e71df29 had stored.
  `recover` on an intact catalog exited with 0, and four of five versions were deleted and freed.
- **Cause:** `VerifyRecordChecksum` accepts a record that has no checksum. The upgrade adds none, and
  `PrepareRecovery` does not compare the record with the catalog.
- **Fix:** A record without a checksum is replaced by the catalog's copy, if the catalog of its epoch has reached its stage. The first
  start after the upgrade rewrites each such record in this way, with a checksum, so a later loss of etcd is covered too. Every record
  must also match the id and stage in its path.
- **Cost:** One read and one rewrite of each record. Without a catalog, a backup from before the upgrade has no second copy of a value,
  so its damage stays undetectable.
- **Test:** `test_catalog_replaces_damaged_records_without_a_checksum` and `test_upgrade_repairs_records_and_adds_checksums` in
  `test_partial_restore.py`.
