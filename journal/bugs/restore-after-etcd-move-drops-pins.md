# A restore dropped later pins if etcd had moved since the backup

- **Found by:** a model-run tester, as a gap in [the first fix](restore-drops-pins-of-kept-catalog.md).
- **Cause:** The restored roster named another etcd, so the catalog counted as the older one.
- **Fix:** The holders are kept if the catalog has the source's epoch and is no restored snapshot, or has a stamp that the source
  lacks. Keeping those of every catalog would await each client that has exited since a snapshot.
- **Cost:** One listing in `recover`.
- **Test:** RestoredRosterTest.
