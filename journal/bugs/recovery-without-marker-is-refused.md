# `recover` refused an activating epoch without a recovery marker

- **Found by:** a model-run tester, in the fix of [an activation on another disk](recovery-activates-on-another-disk.md). No release had it.
- **Symptom:** An earlier release was interrupted in `recover`, just after it had created the epoch record. `recover` asked for the deletion of that record. If the
  epoch had served and etcd had returned to that state, `--accept-loss` wrote the record again, so the remedies formed a cycle.
- **Cause:** Only the marker showed that the epoch was prepared on this disk, and earlier releases write none.
- **Fix:** After the creation of the epoch record, a dataset record or the index of the epoch shows it too. The creation itself still requires the marker.
- **Cost:** One listing, only without the marker.
- **Test:** `test_epoch_with_its_records_needs_no_recovery_marker`.
