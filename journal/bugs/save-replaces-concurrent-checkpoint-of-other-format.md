# A save replaced a checkpoint of another format that was published while it ran

- **Found by:** A model-run test.
- **Symptom:** `tidepool publish --checkpoint` committed while a save wrote its tensors, and the save then became `latest`.
- **Cause:** The commit expected only `.metadata` to be unchanged, and both versions lacked it.
- **Fix:** The metadata service refuses a checkpoint's commit that has no base and expects `.metadata`, if a complete checkpoint was published since its draft began.
- **Failed attempt:** The client repeated its check before the commit, and expected the whole dataset to be unchanged. That missed a checkpoint after a log write,
  and [a log write failed the save](log-writer-fails-first-save.md).
- **Cost:** A concurrent commit with `is_checkpoint` fails the save even if it keeps `.metadata`. Metadata nodes of an earlier release lack the check.
- **Test:** `test_save_conflicts_with_a_concurrent_checkpoint_of_another_format` and
  `test_first_save_after_a_log_write_keeps_a_checkpoint_that_precedes_its_commit` in `test_checkpoints.py`.
