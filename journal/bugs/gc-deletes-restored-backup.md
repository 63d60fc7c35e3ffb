# `gc` between a restore and `recover` freed the restored blobs

- **Found by:** a model-run tester.
- **Cause:** The stamp was checked only if a deleted version was selected, but a full sweep runs without one.
- **Fix:** Check before every collection and page, and in the store before each attempt to delete a blob, since a retry can
  reach a restarted server.
- **Cost:** One HEAD request for each deleted blob. A disk swap between that request and the deletion is not excluded.
- **Tests:** CollectionDeletesNothingOnAnOldOrForeignDisk, BackupThatIsAttachedDuringACollectionKeepsItsBlobs.
