# `gc` erased another cluster's attached disk

- **Found by:** a model-run tester.
- **Cause:** A full sweep needed no stamp.
- **Fix:** See [gc-deletes-restored-backup.md](gc-deletes-restored-backup.md).
- **Cost:** `gc` fails while a wrong disk is attached.
- **Tests:** CollectionDeletesNothingOnAnOldOrForeignDisk.
