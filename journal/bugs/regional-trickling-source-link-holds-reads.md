# A node with a slow or failing upstream held reads

- **Found by:** a model-run tester. It also suspected the case of source errors.
- **Symptom:** With 64 KiB/s from the source to the regional node, a read of 1 MiB took 17 to 33 s; it takes 0.2 to 0.4 s with the
  fix. A simulated owner with a downlink of 256 KiB/s held one for 7.8 s. S3 errors at only the regional node cost over 3 s.
- **Cause:** Any byte from upstream, an error response included, counted as progress. Requesters could not tell the node's fault
  from a saturated source, for which they must wait.
- **Fix:** A waiting status has the flag `is_degraded`. It is set if the upstream connection spends most of its time inside
  payloads at under 10 MiB/s, if S3 bodies arrive slowly, or if the latest source read had a retryable error. A due fetch then
  tries its next hop after 200 ms. `FailoverWindow` allows one such failover at a time, and more while they win quickly.
- **Rejected:** The connection's rate alone made `HerdTest.HostsDoNotRelayOtherSlices` read a chunk twice, because every
  connection is slow on a busy link. A node that receives quickly in total is therefore not degraded.
- **Cost:** One new reply field, which older peers ignore. Reads take 200 ms longer while the fault lasts. If the source's own
  link is slow, each engine has up to one duplicate fetch for half of the time.
- **Test:** `FailoverTest.AbandonsARegionalNodeWithASlowDownlink`, `AbandonsAnOwnerWithASlowDownlink` and
  `AbandonsARegionalNodeThatGetsErrorsFromTheSource`. `AbandonsNoNodeInBulkWhenTheSourcesOwnLinkIsSlow` bounds the cost.
