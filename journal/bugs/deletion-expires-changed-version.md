# Deleting a file-by-file version also deleted the version that it changed

- **Found by** a model-run test.
- **Symptom.** With `--keep 1`, an operator deleted the two versions of a killed save, the older one first. The whole save before them
  disappeared too.
- **Cause.** Retention took the next live version for the one that changed a version. After the deletion, that was another one.
- **Fix.** A record names its parent, and protects it in any state. The catalog keeps its tombstone while the parent is visible. For a
  record of an earlier release, the parent is the preceding live version. A flag on the parent was rejected, because its record in the
  source is immutable and a recovery would lose the flag.
- **Cost.** One pass over the records for each evaluation of a retention, and some tombstones stay longer.
- **Tests.** `DeletedVersionProtectsItsParentAfterCollectionAndRecovery`, and
  `test_deletion_of_an_unfinished_save_keeps_the_version_that_it_changed`.
