# A commit without changes failed a concurrent save

- **Found by:** A model-run test of an unreleased fix.
- **Symptom:** A `publish(base="latest")` block wrote nothing during a save, which then raised `ConflictError`.
- **Cause:** Such a version inherits `is_checkpoint`, so the [commit's check](save-replaces-concurrent-checkpoint-of-other-format.md) treated it as a new checkpoint.
- **Fix:** The check accepts a checkpoint with the same manifest root as the complete checkpoint that the save expects.
- **Rejected:** Skipping every inherited flag. Retention may have deleted a successor's checkpoint in favor of its duplicate.
- **Cost:** None. With `--keep 1` the save still fails, as after any concurrent complete version that its retention would delete.
- **Test:** `test_commit_without_changes_does_not_fail_a_concurrent_save`.
