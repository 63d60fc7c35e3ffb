# A refused commit made a restore drop a paused reader's pin

- **Found by:** a model-run tester, in [an earlier fix](restore-after-etcd-move-drops-pins.md).
- **Cause:** The commit left a later stamp on the restored disk. `recover` compared only the highest sequence, and took the
  catalog for the older one.
- **Fix:** It looks for the catalog's exact stamp, and compares the epoch numbers again.
- **Cost:** None.
- **Test:** RestoreOfAnEarlierEpochKeepsPinsAfterARefusedCommit.
