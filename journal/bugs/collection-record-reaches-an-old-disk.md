# A collection's record reaches an old disk, and its index entry the current one

- **Found by:** a model-run simulation, in one of several hundred seeds. It is open.
- **Symptom:** After a later loss of etcd, `recover` refuses the source: it "lacks" a record of a collected version "but has later objects".
  `recover --accept-loss` then succeeds. No acknowledged change is lost, and the version stays deleted.
- **Cause:** A full disk delays the record's write. An old disk is then attached, which has the newest watermark that the collecting node has loaded,
  so it accepts the record. The index entry is retried until the current disk returns.
- **Possible fix:** Between the two writes, load the newest watermark and confirm each record with a `Stat`, as `RecordWriter::WriteChanges` does.
  Neither suffices alone, and together they add a request for each collected version. This was not tried.
- **Test:** `CollectionDiskChangeTest`, a strict expected failure.
