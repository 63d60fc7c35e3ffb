# A limited receive window kept an idle S3 link slow for 30 s

- **Found by:** a model-run tester of the [receive windows](s3-overload-unequal-shares.md), with a real round trip of 40 ms.
- **Symptom:** After 3 s on a slow link, reads of 64 KiB took 850 ms in place of 64 ms for 27 s. Those windows caused that. With 16
  readers, an outage of 0.7 s cut the rate 200-fold for as long, also in e71df29. Without a fault, but with a round trip of
  200 ms, a sequential reader stalled for 6 s.
- **Cause:** `SlowLinkDetector` assumed that a connection receives its whole window in each round trip. The kernel rounds the window down to
  whole segments, so the idle link measured 1.4 round trips, which confirmed the limit. On loopback, the tolerance of 4 ms hides that. On the long path,
  the first verdict came from an engine that did not know its base latency yet.
- **Fix:** Limited connections show a slow link only above twice the base latency, and below five times that only for 5 s. The unlimited
  connections that began a verdict must be slow by the current base latency too. In nine runs with a fault, the latency was near its
  earlier value from 5 s after the recovery. The sequential reader's longest read took 1.3 s in six runs, as in e71df29.
- **Failed attempts:** With only the factor of two, one of four runs with 16 readers still collapsed, at about 2.5 round trips for each
  window, and the sequential reader waited up to 2.4 s. A factor of three or four made the verdict alternate on a congested simulated
  link, which cost a fifth of its rate. The tester's suggestion to compare head latencies was not tried.
- **Cost:** While a link's queue is no longer than a few round trips, the verdict can alternate, and each change costs the running reads a
  request. The MinIO overloads ran only with the factor of two, not with the other two rules.
- **Test:** `SlowLinkDetectorTest.AWindowOfOneSegmentDoesNotKeepAnIdleLinkSlow`, `AWindowOfAFewRoundTripsKeepsTheLinkSlowOnlyForSeconds`
  and `SmallWindowsDoNotConfirmAVerdictThatTheBaseLatencyRefutes`.
