# A job's own commits made all its later saves conflict

- **Found by:** A model-run test of an unreleased fix.
- **Symptom:** With `--keep 1`, a job published its weights and then a configuration file. Every later save raised `ConflictError`, also in a new dataset.
- **Cause:** The [rule for exports](outdated-save-deletes-successors-export.md) treated every deleted, unknown version as a successor's checkpoint.
- **Fix:** A process records the numbers that it commits without `is_checkpoint`, and the rule skips them.
- **Rejected:** Adding them to the baseline. A commit on `latest` can contain a successor's checkpoint.
- **Cost:** One integer in memory for each such commit. Deleted commits of another process, such as the CLI, still count as unknown.
- **Test:** `test_deleted_commits_of_the_same_process_do_not_fail_a_save`.
