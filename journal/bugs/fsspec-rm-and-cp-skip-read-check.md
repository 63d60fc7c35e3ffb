# Removals, restores and renames skipped the read check

- **Found by** a model-run tester.
- **Symptom.** A recursive `rm`, or a `cp` from an earlier version, erased an update made since the caller's read.
- **Cause.** Removed keys counted as independent, and a restore had no version to compare with. A rename's source had the first
  fault too.
- **Fix.** All three are checked. A restore compares with `latest` after its draft has begun.
- **Cost.** One more open for a restore, and new conflicts.
- **Test.** `test_indirect_change_expects_the_read` in `test_fsspec_conflicts.py`.
