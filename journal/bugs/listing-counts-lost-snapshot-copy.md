# `ls --snapshots` counted a copy that was lost

- **Found by:** a model-run test of a rolling restart that waited for `live_copy_count`.
- **Symptom:** After a metadata node's restart, the listing showed 2 of 2 copies while one existed. The next restart of a host lost the snapshot.
- **Cause:** The holders in the origin's report counted for five intervals after a metadata node first saw that report, however old it was.
- **Fix:** The count has only the copies that a connected holder has reported itself. While the origin's list would raise it, it is unknown. Repairs and locations still use that list.
- **Cost:** A holder's report is not urgent, so the count is `?`, and its metric absent, for up to one heartbeat interval after each snapshot.
- **Rejected:** Showing the lower count in that interval would raise an alert after every snapshot.
- **Test:** `SnapshotTest.ARestartedMetadataNodeCountsOnlyTheCopiesThatHoldersReport`.
