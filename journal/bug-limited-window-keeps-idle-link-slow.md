# A limited receive window kept an idle S3 link slow for 30 s

- **Found by:** a model-run tester of the [receive windows](bug-s3-overload-unequal-shares.md), with a real round trip of 40 ms.
- **Symptom:** After 3 s on a slow link, reads of 64 KiB took 850 ms in place of 64 ms for 27 s. Those windows caused that. With 16
  readers, an outage of 0.7 s cut the rate 200-fold for as long, also in e71df29. Without a fault, but with a round trip of
  200 ms, a sequential reader stalled for 6 s.
- **Cause:** `SlowLinkDetector` assumed that a connection receives its whole window in each round trip. The kernel rounds the window down to
  whole segments, so the idle link measured 1.4 round trips, which confirmed the limit. On loopback, the tolerance of 4 ms hides that.
- **Fix:** Limited connections show a slow link only above twice the base latency. In five runs of the tester's cases, the latency was
  normal from 5 s after the recovery. The sequential reader's longest read took 1.3 to 2.4 s in four runs, against 1.3 s in e71df29.
- **Cost:** While a link's queue is shorter than its round trip, the verdict can alternate, and each change costs the running reads a request.
- **Test:** `SlowLinkDetectorTest.AWindowOfOneSegmentDoesNotKeepAnIdleLinkSlow`.
