# `recover --accept-loss` took a reserved number for a copy of a version's record

- **Found by:** a model-run tester, in the fix of [a lost epoch record](lost-epoch-record-discards-epoch.md). No release had it.
- **Symptom:** A recovery from an unfinished restore reserved the number of a missing version. The operator finished the restore, deleted the new epoch's record
  and passed `--accept-loss`. That wrote the record again, and `gc` freed the restored version.
- **Cause:** The comparison of the two epochs used only paths and stages, and a reserved number has the stage of a collected version.
- **Fix:** It reads those records. An epoch that has reserved the number of its predecessor's version is not restored.
- **Cost:** One read for each version that the epoch has collected. If it also has a record of its own, [the recovery is refused](lost-epoch-record-discards-own-changes.md).
- **Test:** `test_reserved_number_is_no_copy_of_a_version_record`.
- **Resolved:** [A recovery merges epochs](../design/recovery-merges-epochs.md), and no longer selects one.
