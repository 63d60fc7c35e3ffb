# An ending mount removed its successor

- **Found by:** a model-run tester.
- **Symptom:** After `kill OLD; tidepool mount ...`, or after a lazy unmount and a new mount, the mountpoint was empty or gave
  ENOTCONN.
- **Cause:** Mounts were stacked, and unmounting by path removes the topmost one.
- **Fix:** A mount waits up to 10 s for an earlier one to leave, and is then refused. It unmounts only if the path still has its
  device number. One mount had also ignored SIGTERM, which was never reproduced. libfuse's loop wakes only if the signal
  interrupts its own thread, so the exit watcher now repeats it there.
- **Cost:** The mount of a killed process must be removed with `fusermount3 -uz` first.
- **Test:** `test_mount.py::test_mounts_are_not_stacked` and `test_lazily_unmounted_process_leaves_its_successor`. The lost signal
  has none.
- **First attempt:** A model-run tester showed that the wait ignored SIGTERM
  (`test_mount_that_waits_for_its_predecessor_can_be_terminated`).
