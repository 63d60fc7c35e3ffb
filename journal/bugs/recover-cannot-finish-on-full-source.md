# `recover` emptied the catalog and then ran out of space at each attempt

- **Found by:** a model-run tester.
- **Cause:** It copied the records after the fence, and left failed copies.
- **Fix:** It copies before the fence, removes a failed copy, and afterwards copies only new records.
- **Cost:** It is a refusal: without a catalog, the operator must still make space.
- **Tests:** FullSourceLeavesTheCatalogAndTheFreeSpaceUnchanged.
