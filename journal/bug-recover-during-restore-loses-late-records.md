# Records that a restore delivered after `recover` were ignored

- **Found by:** the model-run tester `tools`.
- **Cause:** An earlier epoch is not read again.
- **Fix:** `recover` refuses if the catalog has a version whose stamp is in the source and whose record is not. Open without
  a catalog or that stamp: a late record then equals a fenced node's delayed write.
- **Cost:** A refusal.
- **Tests:** DamagedOrMissingRecordIsRefusedBeforeTheCatalogChanges.
