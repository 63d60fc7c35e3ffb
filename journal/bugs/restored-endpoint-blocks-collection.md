# The late restore of a lost endpoint stopped collection

- **Found by:** a model-run tester, as a regression of [the stamp limit](recover-accepts-endpoint-of-running-cluster.md).
- **Cause:** The limit was computed from the empty disk, so the cluster's own restored stamps looked like another cluster's writes.
- **Fix:** An empty disk gets no limit, and that of an old disk includes the first endpoint's stamps. An exceeded limit also
  refuses changes, as `status` reports.
- **Cost:** One listing for each stamp on an endpoint that has a limit.
- **Test:** BackupOfALostEndpointCanBeRestoredAfterTheRecovery.
