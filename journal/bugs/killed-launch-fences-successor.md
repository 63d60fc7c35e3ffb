# The join of a killed launch fenced its successor

- **Found by:** a model-run test that killed a launch during an outage of the metadata service.
- **Symptom:** The relaunch got `conflict` from a process that had died before it started, and its snapshot was freed.
- **Cause:** The dead launch's node kept retrying the join, and the service took any unknown token for the newest launch.
- **Fix:** A rank's join is a compare-and-swap: it names the attempt that it replaces. The first request names none that can exist, and its reply has the current one.
  Only a live rank can send the next request, so a delayed join replaces nothing that began after its sender's death.
- **Cost:** One more round trip and catalog read for the ranks that join before their attempt exists. The scale benchmarks' scripted hosts still send one unconditional join.
- **Rejected:** Cancelling the node's retries when the caller exits misses a request that is already in a socket, or in a paused metadata node.
- **Tests:** `SnapshotJoinTest` and `SnapshotTest.AJoinReplacesOnlyThePredecessorThatItNames`.
