# One truncated record left the cluster without a catalog

- **Found by:** the model-run tester `tools`.
- **Cause:** Records were read after the fence.
- **Fix:** They are read before it.
- **Cost:** A second listing.
- **Tests:** DamagedOrMissingRecordIsRefusedBeforeTheCatalogChanges.
