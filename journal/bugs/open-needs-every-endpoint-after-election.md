# Opens needed every source endpoint after an election

- **Found by:** a model-run tester.
- **Symptom:** With the second endpoint down, a failed `delete` and an etcd election made every open of the
  dataset fail.
- **Cause:** The deletion had a record and no stamp. It might have been acknowledged before a rollback, so the
  verifier completed it, and that needs a stamp on every endpoint.
- **Fix:** After 2 s, the verifier makes the changes final whose records it has listed, and marks the dataset
  as unstamped. Every acknowledgement still waits for a stamp.
- **Cost:** Readers can see such a change before its stamp exists. If the first endpoint's disk is replaced by
  an older one in that interval, the loss of this unacknowledged record is not detected.
- **Test:** `RebaseTest.OpenAfterAnElectionNeedsNoStampForARecordedDeletion`.
