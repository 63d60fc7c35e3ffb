# Late peers delay a bulk failover (open)

- **Found by:** the model-run analysis in [fallback-under-cpu-shortage.md](../design/fallback-under-cpu-shortage.md).
- **Symptom:** In the simulator, all peers lost the source and ran for 20 ms in every 270. A read of 16 MiB took 1.6 s on 8 hosts
  and 2.1 s on 64, against 0.9 s with punctual peers.
- **Cause:** After a timeout, a bulk fetch reads single blocks for the statuses' delay times the height of a relay tree.
- **Fix:** None. That entry measured several times the source bytes without this wait, and at its start an undeclared restore
  looks like any bulk read.
- **Cost:** None.
- **Test:** `FailoverTest.BulkReadMeetsTheBoundWhenPeersAnswerLate`, which expects the failure.
