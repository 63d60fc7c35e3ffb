# A cluster without access to its source served a stale `latest` after a takeover

- **Found by:** a model-run tester.
- **Cause:** It could not see the request.
- **Fix:** It reports the outage in its etcd, which `recover` reads. After claiming the epoch, `recover` also writes a
  fence key to that etcd. Every transaction reads the fences, and a node that sees a new one answers no request before it has read
  its source's roster. Marking that catalog as outdated instead would let the recovery of a staging copy stop its original.
- **Open:** An old cluster whose etcd is unreachable during `recover`, and which then cannot reach the source. It receives no
  message that an outage of the source lacks. Only a lease on the source would cover that, and it would fail every open in each such outage.
- **Cost:** Up to 10 s for a recovery into another etcd, and writes to etcd during an outage. A staging copy's recovery costs
  its original one read of the roster for each metadata node.
- **Tests:** test_recover_refuses_a_source_that_its_running_cluster_cannot_reach,
  test_isolated_cluster_lists_no_stale_versions_after_a_takeover, and the expected failure IsolatedClusterListsNoStaleVersionAfterATakeover.
- **Closed** by [the lease](../design/source-lease.md), which replaces both keys and their tests. Now: SourceLeaseTest, test_source_lease.py.
