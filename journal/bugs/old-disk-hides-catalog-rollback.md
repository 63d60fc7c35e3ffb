# An old source disk hid a rollback of the catalog, also after the current disk had returned

- **Found by:** a review of every source access of the metadata service.
- **Symptom:** In a unit test, etcd and the source started on old disks. After the source's current disk returned, listings still lacked an
  acknowledged version, and `status` asked for no recovery.
- **Cause:** The catalog is compared with the source's records once in each generation of etcd, on whichever disk is attached.
- **First fix:** The first periodic source check that passed after a mismatch repeated the comparison. That missed a disk as old as the catalog,
  which no check refuses.
- **Fix:** In each generation, and after each mismatch, the periodic check lists the stamps that follow the catalog's, and compares again whenever
  that list changes. A returning disk has the stamp of each change that the catalog lost. The first new stamp in the catalog causes the last
  comparison, because every disk without that stamp is a mismatch from then on.
- **Limit:** Until that check, at most about 6 s after the return, the catalog still answers. While both disks are equally old, nothing that a
  restarted metadata node can read shows the later changes. A collection always compares first, so it frees nothing on the current disk.
- **Rejected:** Refusing the comparison on an old disk would stop every open after a restart of a metadata node, although the catalog is intact.
  Comparing only while the source's last stamp exceeds the catalog's misses a rollback once new changes have caught up. A new stamp after each comparison
  needs a writable source, and makes the current disk look old.
- **Cost:** Two more listings of the records in each generation and after a wrong disk, and one listing of the stamps every 5 s until the next change.
- **Tests:** `RollbackThatAnOldDiskHidesIsFoundOnTheCurrentDisk`, `RollbackThatAnEquallyOldDiskHidesIsFoundOnTheCurrentDisk` and
  `LaterStampsDoNotHideARollbackAfterTheCurrentDiskReturns`.
