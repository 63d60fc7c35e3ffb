# Production did not defend its second endpoint while its first was down

- **Found by:** a model-run tester.
- **Cause:** A refusal read the first endpoint's epoch.
- **Fix:** A refusal on another endpoint needs only the catalog. Open: an original that is stopped or runs e71df29 cannot
  object. Comparing the endpoints' stamps was considered and not built: a first endpoint restored from a backup looks the
  same.
- **Cost:** None.
- **Tests:** ClusterDefendsItsOtherEndpointsWhileTheFirstIsDown, test_copy_spares_an_endpoint_of_a_stopped_cluster (expected
  to fail).
