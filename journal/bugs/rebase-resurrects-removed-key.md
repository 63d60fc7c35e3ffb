# A rebased commit restored a removed key

- **Found by:** a model-run tester.
- **Symptom:** `commit(rebase=True)` missed its conflict with a removal once the version that it expected was
  collected.
- **Cause:** A collected version counted as empty, so the key was absent on both sides of the comparison.
- **Fix:** Every rebased commit conflicts if its expected version is collected. Pinning that version was
  rejected: each abandoned checkpoint draft would hold a whole checkpoint for a day.
- **Cost:** More conflicts for `rebase` without `base="latest"`, which pins what it expects.
- **Test:** `RebaseTest.RebaseConflictsOnceItsExpectedVersionIsCollected`.
