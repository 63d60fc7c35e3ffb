# A new cluster swept a backup that was copied over its source

- **Found by:** the model-run tester `collection`.
- **Cause:** Its stamp was still there.
- **Fix:** Each collection compares the source's epoch. Open: a copy in progress that has delivered blobs and no epoch.
- **Cost:** Three requests for each check.
- **Tests:** DiskOfAnotherEpochIsNeitherSweptNorServed.
