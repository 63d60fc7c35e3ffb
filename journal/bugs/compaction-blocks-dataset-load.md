# Compaction kept a large dataset from loading

- **Found by:** a model-run tester.
- **Symptom:** Above half of etcd's quota, a dataset with tens of thousands of records could not be opened
  after a restart.
- **Cause:** Its pages were read at one revision, which was compacted within a second.
- **Fix:** A load of more than one page scans without a fixed revision, and then reads atomically what was
  written since it began. An erasure or a rollback meanwhile restarts it.
- **Cost:** Two more reads for a large dataset, and pages of half the size.
- **Test:** `DatasetCacheTest.LoadsManyLargeRecordsDuringCompactions`.
