# An uploader that could not finish blocked all durable saves

- **Found by:** two model-run tests. One restarted holders during an outage of the source, and one dropped a dead job's node's packets to the source.
- **Symptom:** The durable save neither became a version nor failed, and every later one of the dataset waited for it.
- **Cause:** An upload repeats retryable errors without a limit, and the service took any polling uploader for a working one. A replacement uploader also kept the holders of its first task, although repairs had moved the pieces.
- **Fix:** Each repetition reads from the holders of the latest task. A node reports that it is repeating an upload, and the service then assigns its parts to another holder too, or to all if all are failing.
  The flag belongs to the node, because its other parts may be waiting for the failing upload's slot.
- **Cost:** After an outage of the source that outlasts the writer's retries, several holders upload one part. The first to finish counts.
- **What remains:** If no holder of a part reaches the source, the save waits, as it does during an outage of the source.
- **Test:** `SnapshotUploaderTest`.
