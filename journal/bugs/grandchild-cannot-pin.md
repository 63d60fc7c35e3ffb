# The fork of a fork could not open a deleted version

- **Found by:** A model-run tester.
- **Symptom:** A worker got `conflict` although the process that forked it had the version pinned.
- **Cause:** Every fork named the first process's pin.
- **Fix:** A fork tries its ancestors' pins, nearest first.
- **Cost:** None.
- **Test:** `test_direct_pins.py::test_fork_of_a_fork_opens_a_deleted_version_from_the_nearest_pin`.
