# A dead connection to a slow S3 store exceeds the failover bound (open)

- **Found by:** the model-run work in [s3-overload.md](../design/s3-overload.md), which left it as a limit.
- **Symptom:** A lost request is repeated only after three times the store's latency. If that reissue was lost too, the read
  waited for the idle timeout of 10 to 30 s.
- **Cause:** HTTP has no heartbeat, so until the store's latency has passed, a lost request and a live one look the same. A read
  was also reissued only once.
- **Fix:** Partial: reissues repeat, each after the silence has tripled, within the budget of 5% of the responses. The bound of 1
  s remains unmet.
- **Failed attempt:** A repeat after 0.95 s, whatever the latency. In simulation, eight readers of a store with a latency of 1.5 s then
  sent 640 requests in a minute in place of 320, and such duplicates were most of the load in [s3-overload.md](../design/s3-overload.md). Within the budget they sent
  351, so live requests used all of it, and a lost one competes with them. Both variants failed four existing tests, among them
  `AQueueAboveTheIdleTimeoutCausesNoRetryAndNoSilence`. Since the two cases look the same, any rule that meets the bound doubles the load.
- **Rejected:** TCP keepalives do not see a request that a proxy or the store has dropped.
- **Cost:** None beyond that budget.
- **Test:** `S3BackendTest.ALostReissueIsRepeated`. `test_a_lost_request_to_a_slow_store_is_repeated_within_the_failover_bound` is
  expected to fail.
