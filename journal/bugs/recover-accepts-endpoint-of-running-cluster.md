# A staging copy with one of production's endpoints deleted production's newer blobs

- **Found by:** a model-run tester.
- **Cause:** Only the first endpoint carried a takeover request or an epoch.
- **Fix:** Each endpoint has a roster that names its owning epoch and carries requests. Changes and collections need
  ownership.
- **A stopped original** cannot object, so `recover` also refuses stored evidence: stamps that both the first endpoint and the
  catalog lack, or an owner that used this address with another first endpoint and another etcd. The loss of both the first
  endpoint and etcd looks the same, so `--accept-loss` overrides it.
- **An original on e71df29** stores no owner. If it has not committed since the copy, `recover` succeeds, and the copy stops
  collecting once a later stamp of the old epoch appears. Until then the endpoint equals a complete copy byte for byte, so a
  version that is deleted in the copy loses its blobs there. A second `recover` of the copy cleared that limit. It now keeps the limit,
  and refuses an endpoint that exceeds it.
- **Why that stays open:** An idle original on e71df29 neither reads nor writes anything on that endpoint that would name it, so no request
  can reach it. The only rule left refuses every recovery of several endpoints from that release, including the documented one after a loss of etcd.
  Its override would be routine, and the owner of a copy would pass it too.
- **Cost:** One listing a second for each further endpoint and metadata node, and one for each stamp.
- **Tests:** RecoveryRefusesAnyEndpointOfARunningCluster, ClusterDoesNotCollectOnAnEndpointThatWasTakenOver,
  RecoveryRefusesAnEndpointOfAStoppedCluster, RecoveryRefusesAnEndpointThatIsNewerThanTheFirst,
  CopyDoesNotCollectAfterAnEarlierReleaseHasStampedItsEndpoint, test_copy_spares_an_endpoint_of_a_stopped_cluster.
  CopyFreesNoBlobOfAnIdleClusterOfAnEarlierRelease is expected to fail.
- **Resolved** by [epoch ownership](../design/epoch-ownership.md): the copy frees no inherited blob before `gc --adopt`, which shows the endpoints. That test passes.
