# `recover` during a restore drops older versions

- **Found by:** a model-run tester.
- **Symptom:** `recover` ran on an intact catalog before a restore had copied a dataset's records. It exited
  with 0 and omitted the version. A second run after the restore did not find it, and `gc` freed its blobs.
  This needs an earlier recovery since the commit, or many later commits (seen with 520).
- **Cause:** `CheckNoRecordIsMissing` skips a version whose stamp belongs to an earlier epoch, or was deleted
  by `ReplaceOldStamps`.
- **Fix:** If the source has the catalog's newest stamp, it must have every final record of the catalog. Otherwise it must have
  each version that precedes its epoch, or whose stamp or successor record it has. The [record index](recover-during-restore-loses-late-records.md)
  covers a copy without those stamps.
- **Rejected:** Requiring consent for every dropped version. The documented restore of an older backup would then be refused, and
  operators would pass the flag by habit.
- **Cost:** A refusal, which `--accept-loss` overrides. A retryable failure to read the catalog fails the recovery.
- **Test:** `test_catalog_reveals_missing_records` in `test_partial_restore.py`.
