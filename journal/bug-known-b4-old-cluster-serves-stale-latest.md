# A cluster without access to its source served a stale `latest` after a takeover

- **Found by:** the model-run tester `operator`.
- **Cause:** It could not see the request.
- **Fix:** It reports the outage in its etcd, which `recover` reads. Open: a cluster that is paused or unreachable there too.
  Only a lease on the source would cover that, and it would fail every open in each outage of the source.
- **Cost:** Up to 10 s for a recovery into another etcd, and writes to etcd during an outage.
- **Tests:** test_recover_refuses_a_source_that_its_running_cluster_cannot_reach.
