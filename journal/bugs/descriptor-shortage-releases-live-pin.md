# A descriptor shortage made a live worker count as exited

- **Found by:** A model-run tester.
- **Symptom:** A worker that was forked without a free descriptor lost its pin, and `gc` freed the version
  under it.
- **Cause:** The event loop took the last descriptors, so the client recorded the start time 0. The node took
  the difference from the real start time for a reused PID.
- **Fix:** An unknown start time or PID namespace proves nothing. The client reads its identity before it
  creates the loop, and no longer caches an unreadable boot id.
- **Cost:** None.
- **Test:** `SystemProcessTableTest.UnknownStartTimeIsNoProofOfAnExit`.
