# A joint move of etcd and the first endpoint counted as a copy

- **Found by:** a model-run tester, as a regression of [the endpoint check](recover-accepts-endpoint-of-running-cluster.md).
- **Symptom:** After their machine was replaced, opens failed until `recover --accept-loss`.
- **Cause:** A starting node applied the comparison of addresses that `recover` uses.
- **Fix:** At a start, only unknown stamps on an endpoint show a copy.
- **Cost:** A current copy of both disks, whose original is stopped, [equals a move](known-c1-copied-etcd-frees-pinned-version.md).
- **Tests:** CatalogAndFirstEndpointCanMoveTogether, CopiedCatalogDoesNotUseAnEndpointWithLaterChanges.
