# A full etcd refuses the deletions that would empty it (open)

- **Found by:** a model-run reading of [catalog growth](../design/catalog-growth.md), which admitted it.
- **Symptom:** With live data above the quota, `tidepool delete` fails. Nothing is lost, and the error says to raise the quota, which works.
- **Cause:** etcd refuses every transaction while its file exceeds the quota.
- **Partial fix:** New drafts were refused at 75% of the quota, but named pins could still fill it. They are now refused at 85%, below the
  90% at which a defragmentation stops ending an alarm. What remains is a lowered quota, foreign keys, and the keys of running readers and writers.
- **Why no deletion can run there:** etcd then accepts only unconditional range deletions. Erasing a version's key that way cannot conflict
  with a concurrent pin, and leaves the cached states valid. Recording the deletion only in the source frees nothing in etcd. A ballast
  key that is deleted under the alarm helps only while the excess is smaller than it, which the thresholds achieve without one.
- **Cost:** Between 85% and the quota, an open with a new pin name gives `storage_full`.
- **Tests:** `NamedPinsLeaveSpaceInTheCatalogForDeletions`, and `test_etcd.py::test_version_can_be_deleted_from_a_full_catalog`, which is
  expected to fail.
