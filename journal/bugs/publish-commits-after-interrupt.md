# `publish` committed after Ctrl-C

- **Found by:** a model-run tester.
- **Symptom:** A small publish that received SIGINT at its start created a version, with exit code 0 or 130. SIGHUP left temporary
  files of `get`.
- **Cause:** A call checks for an interruption only after 50 ms, and a cancelled commit request still takes effect. SIGHUP had no
  handler.
- **Fix:** The command checks before it finishes its writer and before it commits. If the signal interrupts the commit, it aborts
  the draft, or else repeats the commit and reports its version. SIGHUP acts like SIGTERM unless it is ignored.
- **Rejected:** Checking at the start of every call. In Python that takes the interpreter lock, and it would also cancel the
  release of a pin.
- **Cost:** An interrupted commit can take 10 s more. If the service stays silent that long, the exit code is 75.
- **Test:** `test_publish.py::test_signal_before_a_short_publish_publishes_nothing`. Without the fix, its SIGHUP case
  always fails. The others fail only if every call takes under 50 ms, which happened in one of five runs on a loaded machine.
