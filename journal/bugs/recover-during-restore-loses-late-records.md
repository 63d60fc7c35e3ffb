# Records that a restore delivered after `recover` were ignored

- **Found by:** a model-run tester.
- **Cause:** An earlier epoch is not read again.
- **Fix:** Each acknowledged record gets an empty entry in `control/index/`, and `recover` refuses a source that has an entry without
  its record. A marker beside the epoch record requires the index, and one in the index requires the epoch record. The index sorts before
  `control/epochs/`, so a copy in key order has all of it before `recover` can run.
- **Rejected:** Reading earlier epochs again: a late record equals a fenced node's delayed write, whose commit may have been refused.
  Naming the records in the stamps: old stamps are deleted, and a stamp with content needs space on a full disk.
- **Open:** Without a catalog, a copy that lacks the index entry of every missing record equals a complete backup of an earlier moment,
  which must be accepted. A backup from before the upgrade has no index.
- **Cost:** One permanent empty object for each record, written concurrently with the stamp, and again after each recovery. A backup
  that was taken during publishes can need `--accept-loss`.
- **Tests:** `test_partial_restore.py`, in which `test_partial_backup_without_an_index_is_refused` is expected to fail.
- **Resolved** by [epoch ownership](../design/epoch-ownership.md): such a copy is still accepted, but the omitted versions keep their blobs until
  `gc --adopt` (`test_version_that_a_partial_backup_omits_keeps_its_blobs`).
