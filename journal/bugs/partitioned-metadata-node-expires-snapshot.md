# A partitioned metadata node expired a running job's snapshot

- **Found by:** a model-run test that dropped the hosts' packets to one of two metadata nodes.
- **Symptom:** After `snapshot_timeout` without a new snapshot, the job's snapshot was freed although its rank was attached.
- **Cause:** Each metadata node expired a job by its own reports.
- **Fix:** A node that sees an attached rank confirms that in the job's record, if the record has not changed for a quarter of the timeout. An expiry needs a record that is unchanged for the whole timeout.
  That time counts only while the node reads the catalog, and not while it hears neither a session nor a heartbeat although members are listed as available.
- **Cost:** One catalog write in 15 minutes for a job that saves nothing. If all hosts are lost, the record expires only after a node has started.
- **Rejected:** A need for a heard session, as for the abort of an upload, would never expire a job whose holders have all restarted.
- **Tests:** `SnapshotTest.AMetadataNodeThatReachesNoRankExpiresNothing` and `APartitionOfAllMetadataNodesExpiresNothing`.
