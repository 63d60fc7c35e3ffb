# A rank's own upload mixed two steps

- **Found by:** a model-run test that damaged one byte between a rank and another host's node.
- **Symptom:** The acknowledged version `step-1` had half of its weights from step 2.
- **Cause:** The node refused the part, and so saw its staging buffer as unused. The rank uploaded from that buffer by itself, and also offered it for its next lease.
  The upload computes its checksums from what it reads, so nothing detected the change. Any failed submission that kept the session had this effect.
- **Fix:** A lease request offers only the buffers that no unresolved save of the rank references. The node frees the others once it does not use them, and the rank's mapping keeps the bytes.
- **Cost:** After such a failure the node allocates one new buffer, and the rank holds the old one outside `snapshot_memory` until the save ends.
- **Rejected:** The node could keep the buffer after a failed build, but it does not learn of every failed submission. A copy after the failure is too late, because the next lease may precede it.
- **Test:** `SnapshotOwnUploadTest`.
