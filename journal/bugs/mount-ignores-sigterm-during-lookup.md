# A mount ignored SIGTERM during a lookup

- **Found by:** a model-run tester.
- **Symptom:** While `ls` waited for a paused source, the mount kept running after SIGTERM.
- **Cause:** Closing a version ended its reads, but not `Stat` and `List`, and libfuse joins its workers.
- **Fix:** Both end with `cancelled` when the version closes.
- **Cost:** Two more coroutines for a lookup that is not cached.
- **Test:** `test_mount.py::test_termination_ends_a_blocked_listing`.
