# A mount gave two versions of a file the same time

- **Found by:** a model-run test.
- **Symptom:** `rclone sync` from a mount exited with 0, and kept the previous version's file of equal size.
- **Cause:** The mount truncated the publish time to whole seconds, which two versions can share.
- **Fix:** The attributes have the publish time's milliseconds. Those increase strictly within a dataset.
- **Rejected:** Adding the version number to the time would also serve `rsync`, which compares whole seconds by default. But the time would then be no
  publish time, and centuries away after a recovery has skipped a range of numbers. The manual names the option of `rsync`.
- **Cost:** A copy that an earlier release's mount has filled is transferred once more.
- **Test:** `test_mount.py::test_each_version_has_its_own_modification_time`.
