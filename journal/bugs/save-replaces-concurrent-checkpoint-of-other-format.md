# A save replaced a checkpoint of another format that was published while it ran

- **Found by:** A model-run test.
- **Symptom:** `tidepool publish --checkpoint` committed while a save wrote its tensors, and the save then became `latest`.
- **Cause:** The commit expected only `.metadata` to be unchanged, and both versions lacked it.
- **Fix:** If the newest version lacks that key, the save repeats its check before the commit. If nothing was published since its first check, the
  commit expects the whole dataset to be unchanged. After a log write only the repeated check applies, so a checkpoint between it and the commit
  is still replaced. Closing that needs the metadata service to compare `is_checkpoint` in the commit.
- **Rejected:** Always expecting the whole dataset would fail a first save at any log write during its upload.
- **Cost:** Two more metadata requests for such a save, usually a job's first. A log write during its commit can fail it.
- **Test:** `test_save_conflicts_with_a_concurrent_checkpoint_of_another_format` in `test_checkpoints.py`.
