# One truncated record left the cluster without a catalog

- **Found by:** a model-run tester.
- **Cause:** Records were read after the fence.
- **Fix:** They are read before it.
- **Cost:** A second listing.
- **Tests:** DamagedOrMissingRecordIsRefusedBeforeTheCatalogChanges.
