# A change that etcd lost in its first milliseconds was acknowledged

- **Found by:** Simulation seed 4465 at 9954889. A model-run tester reproduced it on real processes.
- **Symptom:** `delete` succeeded, and the version opened afterwards. The source had no record of the deletion. The creation and
  release of a named pin, and a retention setting, were lost in the same way.
- **Cause:** etcd restarted on an older disk between the transaction that starts the change and its roll-forward. The revision
  did not appear to decrease, so the roll-forward found nothing pending and succeeded, which the request took for the completion of
  its own change. A delayed record of such a lost change could also stand for a later pin or setting with the same path.
- **Fix:** A request that reports a durable change is answered only by a run in which etcd's generation did not change, and is
  otherwise repeated, as after a lost reply. That covers deletions, named pins and their listing, retention, commits, fences and aborts
  in one place. A roll-forward finalizes only the change whose record it wrote, and a stored record of another change marks the catalog
  as outdated, as it already did for versions.
- **Cost:** A few more reads of etcd for a request that overlaps an election or a restart.
- **Tests:** `RollbackRaceTest.*ThatTheCatalogLosesIsNotAcknowledged`, `RecordOfALostRetentionIsNotTakenForAnotherSetting` and the
  simulation's seed 4465. The test of an abort also passes without the fix.
