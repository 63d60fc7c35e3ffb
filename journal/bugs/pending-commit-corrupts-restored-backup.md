# A pending commit was written into a restored backup

- **Found by:** a model-run tester.
- **Symptom:** The source was lost during a commit. After the documented restore and `recover`, `latest` had no blobs.
- **Cause:** The roll-forward wrote its records before the stamp checked the disk, and a recovery trusts every record.
- **Fix:** The roll-forward first reads the catalog's stamp and checks the disk. Each attempt to write a record or an index entry checks
  that stamp again, because it may have been queued or retried across the restore.
- **Cost:** One catalog read and two sequential HEAD requests for each change.
- **Tests:** `test_pending_change_does_not_reach_a_restored_backup` and `DelayedRecordDoesNotReachADiskWithoutTheStamp`.
