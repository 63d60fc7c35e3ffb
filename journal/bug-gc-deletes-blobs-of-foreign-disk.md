# `gc` erased another cluster's attached disk

- **Found by:** the model-run tester `operator`.
- **Cause:** A full sweep needed no stamp.
- **Fix:** See bug-gc-deletes-restored-backup.md.
- **Cost:** `gc` fails while a wrong disk is attached.
- **Tests:** CollectionDeletesNothingOnAnOldOrForeignDisk.
