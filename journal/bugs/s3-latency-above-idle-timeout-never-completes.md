# No read completed at an S3 latency above 10 s

- **Found by:** a model-run tester.
- **Symptom:** With 11 s to the first byte, one read caused 50 requests in 100 s and got no byte.
- **Cause:** Every attempt had the same idle timeout, which only a response could raise.
- **Fix:** Each timeout of a read doubles that read's next one, up to 320 s. Every read also gets twice the latest response's
  latency, so later reads need one request. The case then took 21 s. Beside a request with a doubled timeout, another is sent
  every 20 s: without that, a store that had swallowed requests for 3 minutes stayed unused long after its recovery.
- **Rejected:** One doubled timeout for the whole store: fast reads of other objects would reset it, or one hung address would
  keep it high.
- **Cost:** A retried read can hold two connections. Writes, HEAD and listings keep their timeout of 10 s, or 30 s after slow
  reads, so that a publish to a silent store still ends in time.
- **Test:** `S3BackendTest.ReadsCompleteAtALatencyAboveTheIdleTimeout` and `ALongTimeoutDoesNotDelayTheRecoveryFromLostRequests`.
