# Mounts that started together were stacked

- **Found by:** a model-run tester.
- **Symptom:** In 3 of 19 trials, the mountpoint gave ENOTCONN after every process had exited.
- **Cause:** The check for an earlier mount and the mount itself were separate steps.
- **Fix:** A lock on the mountpoint's parent directory covers both.
- **Cost:** Up to 10 s if another program holds that lock.
- **Test:** `test_mount.py::test_mount_waits_for_another_that_is_starting`.
