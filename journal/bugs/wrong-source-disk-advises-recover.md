# An alert and `status` advised `recover` for a wrong source disk

- **Found by:** a model-run test.
- **Symptom:** When the metadata nodes started with an old disk, the alert said to run `recover`, which discarded acknowledged versions. With an empty disk, `status` said so too, and the manual's first step erased a healthy etcd.
- **Cause:** `status`, the error of a request and the metric each classified the mismatch by themselves, and the first two exempted only an old disk.
- **Fix:** `GetEpochRemedy` classifies it for all three. An old, empty or foreign disk sets `tidepool_meta_source_mismatch`, which a node now also exports while it serves no epoch. A recovery that waits for a lease raises no alert.
- **Cost:** A client waits for its timeout on an empty or foreign disk, as on an old one.
- **Test:** `test_status_and_metrics_advise_no_recovery`.
