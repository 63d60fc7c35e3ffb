# An old source disk hid a rollback of the catalog, also after the current disk had returned

- **Found by:** a review of every source access of the metadata service.
- **Symptom:** In a unit test, etcd and the source started on old disks. After the source's current disk returned, listings still lacked an
  acknowledged version, and `status` asked for no recovery.
- **Cause:** The catalog is compared with the source's records once in each generation of etcd, on whichever disk is attached.
- **Fix:** The first periodic source check that passes after a mismatch repeats the comparison.
- **Limit:** Until that check, at most about 6 s after the return, the catalog still answers. A disk that no check has refused, for example one that is as
  old as the catalog, causes no new comparison. A collection always compares first, so it frees nothing in either case.
- **Rejected:** Refusing the comparison on an old disk would stop every open after a restart of a metadata node, although the catalog is intact.
- **Cost:** One listing of the records after a wrong disk.
- **Test:** `RollbackThatAnOldDiskHidesIsFoundOnTheCurrentDisk`, and for the limit `RollbackThatAnEquallyOldDiskHidesIsFoundOnTheCurrentDisk`, which
  is expected to fail. While both disks are equally old, nothing that a restarted metadata node can read shows the later changes.
