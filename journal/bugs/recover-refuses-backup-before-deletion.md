# `recover` refused a complete backup from before a deletion and an earlier recovery

- **Found by:** a model-run tester.
- **Symptom:** `recover` exited with 5, and named the deletion's record as missing.
- **Cause:** A deletion's record has the stamp of the version's commit, and the earlier recovery copied that to the catalog. The backup had
  that stamp, which was taken as proof that it followed the deletion.
- **Fix:** In a catalog of another epoch than the source, a version's stamp implies only its commit record.
- **Cost:** There, only the index shows a missing deletion record.
- **Test:** `BackupFromBeforeADeletionAndARecoveryIsComplete`.
