# Each paused local reader added 100 MiB to its node

- **Found by:** a model-run tester.
- **Symptom:** Five paused readers of 48 KiB ranges grew a node's heap to about 500 MiB. With the fix, ten reach 110 MiB.
- **Cause:** A request gave up its window slot when its fetch ended. The node therefore fetched everything that the client had
  requested, and kept it until the client read it.
- **Fix:** A request keeps its slot until the socket accepts its reply. If its connection is blocked, it moves to the node's
  allowance for unsent replies, so that other readers get the slot. It is declined if that allowance is full.
- **Cost:** A reader that resumes gets the declined ranges from the next hop. A pause delays the job's other readers on that host
  once, by up to 300 ms.
- **Test:** `OverloadTest.NodeStopsFetchingForAPausedClient`.
