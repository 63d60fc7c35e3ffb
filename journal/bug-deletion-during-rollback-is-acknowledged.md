# A deletion that etcd loses in its first milliseconds is acknowledged (open)

- **Found by:** Simulation seed 4465 at 9954889.
- **Symptom:** `delete` succeeded, and the version opened afterwards. The source had no record of the deletion.
- **Cause:** etcd restarted on an older disk between the transaction that starts the deletion and its roll-forward. The revision
  did not appear to decrease, so the roll-forward found nothing pending and succeeded. `VersionService::DeleteVersion` takes that
  for the completion of its own change. The creation and release of a named pin have the same structure, and were not tested.
- **Fix:** None yet. After the roll-forward, each request should require its own change to be final, and otherwise give a
  retryable error.
- **Test:** `RollbackRaceTest.DeletionThatTheCatalogLosesIsNotAcknowledged`, an expected failure. The bug was not reproduced on
  real processes.
