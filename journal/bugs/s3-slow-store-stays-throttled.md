# A backlog stayed throttled on an S3 store that had become slow

- **Found by:** the model-run work in [s3-overload.md](../design/s3-overload.md), which left it as a limit.
- **Symptom:** After a simulated step from 20 ms to 4 s, 500 readers completed 0.3 reads a second for good, of a possible 32.
- **Cause:** The delay target rose to at most 2 s, because one process cannot tell a store's latency from a queue that it shares
  with others.
- **Fix:** `LatencyEstimator` raises the target on either of two kinds of evidence. If reads take the same time, within 25%, at a
  concurrency of eight and of two, the window starts over after four throttled reads, and the rate is full within 30 s. Otherwise,
  after a minute at the smallest windows, the target becomes 1.05 times their mean duration; lognormal latencies then reach the
  full rate 2 to 3 minutes after the step. A target that leads to no large window expires, and the next measurement is longer.
- **Rejected:** The second rule without a check of the intervals between completions. With 16 hosts at a store that serves one
  request at a time, factors from 1.02 to 1.1 raised the low-rate job's worst latency from 3.0 s to between 3.2 and 4.1 s.
- **Cost:** With 16 simulated hosts, a shared queue settles at a mean of 24.5 requests within 10 minutes. Without the estimator, it
  has 12 for 50 minutes, and then 21.
- **Test:** `S3ConcurrencyTest.RecoversFromAConstantLatencyOfSeconds` and `RecoversFromAVariableLatencyOfSeconds`.
  `CongestionWindowTest.ASharedQueueStaysShortForAnHour` guards against targets that raise each other. Its first limit, 25 for
  single samples, fails without the estimator too, because the queue oscillates. That limit applies to the mean, and 32 to one sample a minute.

With MinIO behind a proxy that added 2.5 s, 600 reads of 64 KiB took 34 s. With e71df29, 276 of them ended within 45 s (one run each).
