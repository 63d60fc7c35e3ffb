# A restore dropped the process pins that were newer than its backup

- **Found by:** a model-run tester.
- **Symptom:** After a restore with etcd kept, `gc` freed a version that a paused client without a node had open.
- **Cause:** `recover` erases the catalog's pins, and the restored roster did not list their holder.
- **Fix:** It first adds the catalog's holders to the roster, unless the catalog is [the older one](restore-after-etcd-move-drops-pins.md).
- **Cost:** A scan of the pins in `recover`. Those holders are awaited for every earlier version.
- **Test:** RestoredRosterTest.
