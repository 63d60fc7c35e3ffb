# A concurrent log write failed a job's first save

- **Found by:** A model-run test of an unreleased fix.
- **Symptom:** With two log writes a second, 17 of 40 first saves raised `ConflictError`.
- **Cause:** To [detect a checkpoint of another format](save-replaces-concurrent-checkpoint-of-other-format.md), the commit expected the whole dataset to be unchanged.
- **Fix:** The metadata service compares `is_checkpoint` in the commit's transaction, and the client's guard is gone.
- **Rejected:** Counting checkpoints that retention has deleted. After the deletion of all later versions, such a record would refuse every save.
- **Cost:** The service knows the key `.metadata`, which limits the check to saves without a new request field.
- **Test:** `test_log_write_just_before_the_commit_does_not_fail_the_first_save`.
