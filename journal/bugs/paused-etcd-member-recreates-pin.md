# A paused etcd member recreated a released direct pin

- **Found by:** a model-run tester.
- **Symptom:** After its reader had exited, the pin returned as a stale one, and held its version until an operator released it.
- **Cause:** The open's transaction was repeated on another member, and the paused member applied its copy later. Its conditions, an
  unchanged dataset and an absent key, held again after the release. Only a node or a running client removes such a duplicate.
- **Fix:** The release of a direct pin rewrites one of 4,096 fence keys, chosen by the group's id, and its creation is conditional on that key.
- **Rejected:** Rewriting the dataset's head after each repeated transaction makes every open conflict while etcd is overloaded. One fence
  for all pins would starve the opens of a large job. A tombstone for each pin needs an expiry, which a longer pause outlasts.
- **Cost:** Up to 4,096 permanent keys. An open without a node whose fence exists takes two more requests to etcd. An open that is
  cancelled before any copy of its transaction applies can still leave a stale pin.
- **Test:** `DelayedTransactionDoesNotRecreateADirectPin`.
