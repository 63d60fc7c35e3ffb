# A staging copy with one of production's endpoints deleted production's newer blobs

- **Found by:** the model-run tester `operator`.
- **Cause:** Only the first endpoint carried a takeover request or an epoch.
- **Fix:** Each endpoint has a roster that names its owning epoch and carries requests. Changes and collections need
  ownership.
- **Cost:** One listing a second for each further endpoint and metadata node, and one for each stamp.
- **Tests:** RecoveryRefusesAnyEndpointOfARunningCluster, ClusterDoesNotCollectOnAnEndpointThatWasTakenOver.
