# A flipped bit in a retention record deleted versions

- **Found by:** a model-run tester.
- **Cause:** Records had no checksum.
- **Fix:** New records end with one, and a recovery adds it to those that it copies.
- **Cost:** One optional field. Earlier records are unchecked.
- **Tests:** DamagedOrMissingRecordIsRefusedBeforeTheCatalogChanges.
