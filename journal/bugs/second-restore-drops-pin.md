# A restore dropped a holder that an earlier recovery still awaited

- **Found by:** a model-run tester.
- **Symptom:** A paused client without a node was awaited after `recover`. After the restore of a backup from before its open, it was not,
  and `gc` freed its version.
- **Cause:** The first recovery had erased its pin from the catalog, so only the roster named it, and the restore replaced the roster.
  A rollback of etcd had the same effect.
- **Fix:** The metadata nodes copy each session whose report is overdue to the catalog, with its round. `recover` adds those to a roster
  of an earlier round. A roster of that round or a later one decides by itself, so a finished client is never awaited again.
- **Cost:** One key in etcd for each overdue session, and one scan of those keys after each change of the roster. A holder is not saved
  if the source is restored within a few seconds of the rollback, and nothing names it if etcd and the source are lost together.
- **Test:** `AwaitedHolderTest`.
