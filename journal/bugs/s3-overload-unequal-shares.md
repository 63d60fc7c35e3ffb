# Large reads starved on a slow S3 link, and hosts got unequal shares (both remain open in some runs)

- **Found by:** model-run traces of every S3 read in the [MinIO overloads](s3-overload-duplicates-reads.md), and a simulation of
  five windows at one store.
- **Symptom:** On the slow link, a read waited 39.4 s. On the starved store, one host completed 151 reads and the others 65 to 70.
- **Cause:** There were four.
  1. Unlimited connections overflowed the link's queue. Some got 3 to 10 KB in 2 s, four times in a row, although each was new.
  2. Without that loss, an equal share was 45 KB/s. A chunk then took 23 s, after up to 15 s behind its job's other reads.
  3. A prefetch that became a demand read kept its small receive window unless its flow had the whole reserve. 336 KiB took 23 s.
  4. Congestion windows grew in proportion to their size, and a paced one has a quarter of the round trips. With a delay near the
     target, the largest took the store: in simulation, the mean was 4.1 times the smallest share.
- **Fix:** On a slow link, every read has a limited receive window. That of a demand read grows with the square root of its size, and
  doubles if it arrived between 1 and 15 s overdue. A promoted read selects its window anew. Congestion windows below eight grow by a
  constant after a standing delay, and the target falls as the window rises.
- **Cost:** A demand read changes its connection when the link becomes slow or fast, and twice when that verdict expires every 30 s.
  `StarvationDetector` does not replace limited connections. After a standing delay, a backlog's window needs up to 128 reads or 15 s
  to return to eight: 4 to 8 s after a pause of a store with a latency of 450 ms, a tester measured 7 to 11 reads/s in place of 21 to 45.
  That breaks no promise: the tester's script had its full rate 15 s after the pause, and
  `RecoversFromAPauseOfADistantStoreWithinTheRecoveryBound` checks the bound of 30 s.
  The target at the smallest window is 0.97 s in place of 0.64 s.
- **Test:** `S3ConcurrencyTest.OnASlowLinkALargerDemandReadHasALargerReceiveWindow` and
  `CongestionWindowTest.HostsGetSimilarSharesOfAStoreWhoseDelayIsNearTheTarget`. The third cause has
  `OnASlowLinkAPromotedPrefetchDoesNotKeepTheSmallReceiveWindow`.
  `test_overload_rules_hold_with_an_s3_source` is still expected to fail, and runs only with `--runxfail`.

## Runs of the fix

**The starved store passed 12 of 12 runs, and the slow link 11 of 12.** A [repetition](#the-starved-store-fails-too) passed only 10 of 12. Seeds 301 to 312 were chosen beforehand, and each ran once on
this fix, two at a time on a shared machine of 32 cores. The load is the one-minute average at the start and at the end. The
limits are 30 s, 30 s, 15 s and 2, unchanged. The only violation of any rule is bold.

| Fault | Seed | Load | Flood's wait (s) | Background wait (s) | Low-rate latency (s) | Mean / minimum |
|---|--:|--:|--:|--:|--:|--:|
| Link | 301 | 100, 89 | 12.0 | 17.2 | 4.9 | 1.4 |
| Link | 302 | 89, 74 | 14.5 | 17.9 | 3.5 | 1.1 |
| Link | 303 | 74, 50 | 15.2 | **33.9** | 4.8 | 1.2 |
| Link | 304 | 50, 38 | 13.2 | 18.8 | 2.1 | 1.0 |
| Link | 305 | 38, 45 | 17.9 | 14.7 | 2.7 | 1.3 |
| Link | 306 | 45, 45 | 13.5 | 20.8 | 4.8 | 1.2 |
| Link | 307 | 45, 47 | 14.6 | 27.2 | 3.1 | 1.3 |
| Link | 308 | 47, 53 | 14.2 | 21.8 | 2.3 | 1.2 |
| Link | 309 | 53, 64 | 12.0 | 14.5 | 2.6 | 1.7 |
| Link | 310 | 64, 48 | 23.3 | 27.4 | 3.5 | 1.2 |
| Link | 311 | 48, 67 | 12.4 | 15.8 | 3.2 | 1.4 |
| Link | 312 | 67, 68 | 15.4 | 19.0 | 2.4 | 1.1 |
| Starved | 301 | 100, 88 | 3.3 | 3.2 | 2.4 | 1.1 |
| Starved | 302 | 88, 75 | 3.5 | 4.3 | 4.3 | 1.6 |
| Starved | 303 | 75, 48 | 4.7 | 3.4 | 3.0 | 1.5 |
| Starved | 304 | 48, 38 | 5.0 | 5.3 | 4.5 | 1.3 |
| Starved | 305 | 38, 46 | 4.3 | 4.4 | 3.1 | 1.1 |
| Starved | 306 | 46, 45 | 7.1 | 5.1 | 4.3 | 1.3 |
| Starved | 307 | 45, 44 | 6.4 | 4.5 | 4.4 | 1.4 |
| Starved | 308 | 44, 56 | 5.6 | 5.5 | 5.8 | 1.4 |
| Starved | 309 | 56, 63 | 11.0 | 8.2 | 6.7 | 1.2 |
| Starved | 310 | 63, 94 | 5.8 | 9.0 | 7.8 | 1.8 |
| Starved | 311 | 94, 66 | 11.7 | 4.9 | 4.9 | 1.1 |
| Starved | 312 | 66, 66 | 6.0 | 5.5 | 7.9 | 1.4 |

A [later correction](limited-window-keeps-idle-link-slow.md) raised one threshold by the base latency, which is small in this test.
Only the slow link ran again, with seeds 313 and 314 at a load of 64 to 124. Both passed, with background waits of 18.7 and 25.6 s.

## Trials on the slow link

They used seeds 201 to 206, at loads of 30 to 103. None of the rejected variants was committed. Runs marked L lasted 150 s in place of 75 s.

| Connections of demand reads | Background wait (s) |
|---|---|
| Unlimited (before) | **39.4** |
| Segments of 1,400 bytes | **41.4** |
| A window of 8 KiB | **34.5** |
| 1/32 of the read, from 8 to 24 KiB, with segments of 2,800 bytes | **34.7** |
| 1/48 of the read, from 4 to 20 KiB | 15.8, 24.6, 12.7, 20.0, **34.5**; without the upper bound 21.9 |
| By the square root, 16 KiB for 1 MiB | **31.6** L |
| 14 KiB, doubled if overdue; the small window for large reads over 25 s overdue | 24.3 L, 17.1 L |
| The same with 12 KiB, tripled | **34.9** L |
| The final code, but 15 s of lateness do not count as a backlog | 24.1, 18.0 |

The last let the flood take 330 KB/s for its first 30 s. I expected that ending the loss would free a quarter of the link, but the
measured throughput rose only from 778 to between 810 and 840 KB/s.

## Trials in simulation

The figures are the mean over the smallest share in 200 runs of 75 s, with a delay near the target. Before the fix, one run of the
starved store gave 1.4, and with it one gave 1.2.

| Rule | Median | 99th percentile |
|---|--:|--:|
| Before | 4.1 | 5.1 |
| Every slow read lowers the window | 4.0 | 5.1 |
| Only the target that depends on the window | 2.3 | 4.4 |
| Only the additive increase | 1.3 | 2.2 |
| Both (kept) | 1.2 | 1.4 |

The two tests with 16 hosts are close to their limits, and most neighboring constants failed one of them by up to a fifth. An additive
increase for all windows and targets broke the recovery from a latency of seconds.

## What remains

**A read of 1 to 2 MiB through the mount can still take over 30 s.** Every violation since the windows grew with the read and the
segments were unlimited was one. The kernel sends it as four or five consecutive groups of requests. In the traced runs, each group
waited up to 10 s behind its job's other reads, and took 3 to 9 s. The runs of the fix had no trace.

Two remedies failed, and neither was committed. To get more samples, a copy of the workload read only ranges of 1.5 to 2 MiB through the mount.
The three variants ran side by side, with seeds 401 to 403, at loads of 54 to 101.

| Variant | Background wait (s) |
|---|---|
| Unchanged | 20.3, **45.9**, 29.2 |
| After a request of over 1 s, a stream's read-ahead starts at its third miss, with at least 1 MiB | 19.5, **50.0**, 21.3 |
| The requests for a stream's first 3 MiB inherit the deadline of its first | 22.5, **32.1**, 27.0 |

### The starved store fails too

**On ac9ca1c, the same seeds 301 to 312 passed 10 of 12 runs.** Each ran once, three at a time. The earlier 12 of 12 did not show a fix.

| Code | Seed | Load | Flood's wait (s) | Background wait (s) | Low-rate latency (s) | Mean / minimum | Other violation |
|---|--:|--:|--:|--:|--:|--:|---|
| ac9ca1c | 301 | 147, 76 | 5.0 | 6.0 | 6.4 | 1.5 |  |
| ac9ca1c | 302 | 147, 76 | 5.3 | 4.9 | 2.9 | 1.3 |  |
| ac9ca1c | 303 | 147, 81 | 6.9 | 5.1 | 4.7 | 1.4 |  |
| ac9ca1c | 304 | 76, 84 | 24.2 | 7.3 | 6.9 | **2.4** |  |
| ac9ca1c | 305 | 76, 79 | 7.2 | 7.5 | 6.2 | 1.2 |  |
| ac9ca1c | 306 | 81, 90 | 8.6 | 5.6 | 6.1 | 1.7 |  |
| ac9ca1c | 307 | 84, 48 | 5.8 | 5.9 | 6.7 | 1.5 |  |
| ac9ca1c | 308 | 79, 48 | 5.0 | 5.3 | 3.5 | 1.3 |  |
| ac9ca1c | 309 | 90, 49 | 4.2 | 6.0 | 5.0 | 1.6 |  |
| ac9ca1c | 310 | 48, 65 | 5.6 | 6.0 | 5.2 | 1.4 |  |
| ac9ca1c | 311 | 48, 65 | 11.2 | 9.7 | 9.3 | 1.4 |  |
| ac9ca1c | 312 | 49, 60 | 11.6 | 6.2 | 4.4 | **2.3** |  |

Sixteen further runs had a trace of the congestion windows, and one failed, with a ratio of 2.1. In it, most reads of one host waited at other
nodes. Its own node had about four, each up to 50 s overdue, and so kept half of its reserve. It sent three to four requests at a time, and the others one
or two, so that host completed about four times as many reads as the slowest.

**Failed attempt:** a read that arrives over 15 s overdue ends its flow's reserve. No ratio then exceeded 1.8 in 21 runs, against 4 of 37 above 2
without it, and the median fell from 1.4 to 1.2. But 4 of the 21 runs broke other limits, against 2 of the 37, and side by side the low-rate job's median latency was
10.3 s against 6.9 s. At these loads, so few runs show neither the gain nor its safety, so it was not committed. It deserves a trial on an idle machine.

| Code | Seed | Load | Flood's wait (s) | Background wait (s) | Low-rate latency (s) | Mean / minimum | Other violation |
|---|--:|--:|--:|--:|--:|--:|---|
| With the rule | 301 | 77, 142 | 6.0 | 6.1 | 4.6 | 1.3 |  |
| With the rule | 302 | 77, 142 | 17.9 | 21.3 | **22.6** | 1.2 |  |
| With the rule | 303 | 77, 142 | 7.3 | 7.5 | 7.6 | 1.2 |  |
| With the rule | 304 | 142, 141 | 17.0 | 9.2 | 5.2 | 1.1 |  |
| With the rule | 305 | 142, 141 | 9.3 | 8.9 | 8.4 | 1.2 | **mean read latency after recovery (ms): 26.2, limit 20.3** |
| With the rule | 306 | 142, 141 | 7.5 | 8.9 | 6.8 | 1.7 | **mean read latency after recovery (ms): 21.3, limit 20.3** |
| With the rule | 307 | 141, 97 | 6.2 | 16.7 | 14.1 | 1.2 |  |
| With the rule | 308 | 141, 97 | 6.3 | 7.6 | 6.3 | 1.1 |  |
| With the rule | 309 | 141, 97 | 9.0 | 12.8 | 12.8 | 1.1 |  |
| With the rule | 310 | 97, 137 | 6.7 | 4.9 | 3.8 | 1.6 |  |
| With the rule | 311 | 97, 137 | 6.3 | 5.0 | 3.7 | 1.5 |  |
| With the rule | 312 | 97, 131 | 11.1 | 8.2 | 7.7 | 1.1 |  |
| With the rule, side by side | 601 | 144, 123 | 9.8 | 5.7 | 4.0 | 1.8 |  |
| With the rule, side by side | 602 | 144, 123 | 6.2 | 9.9 | 13.3 | 1.4 |  |
| With the rule, side by side | 603 | 144, 118 | 7.2 | 4.2 | 4.1 | 1.6 |  |
| With the rule, side by side | 604 | 123, 103 | 7.6 | 12.6 | 13.7 | 1.1 |  |
| With the rule, side by side | 605 | 123, 103 | 6.1 | 21.6 | **22.1** | 1.6 | **source requests/s after recovery: 491.8, limit 490.1** |
| With the rule, side by side | 606 | 118, 102 | 8.2 | 14.1 | 13.7 | 1.2 |  |
| With the rule, side by side | 607 | 103, 160 | 7.4 | 10.5 | 10.0 | 1.1 |  |
| With the rule, side by side | 608 | 103, 160 | 8.1 | 9.4 | 10.3 | 1.3 |  |
| With the rule, side by side | 609 | 102, 160 | 6.5 | 5.7 | 3.8 | 1.2 |  |
| Without it, side by side | 601 | 144, 123 | 6.4 | 6.1 | 5.4 | 1.4 |  |
| Without it, side by side | 602 | 144, 118 | 6.6 | 8.3 | 5.1 | 1.0 |  |
| Without it, side by side | 603 | 144, 123 | 9.0 | 6.4 | 6.9 | 1.2 |  |
| Without it, side by side | 604 | 123, 103 | 6.7 | 23.0 | **19.4** | 1.3 |  |
| Without it, side by side | 605 | 123, 102 | 11.7 | 14.7 | **16.3** | 1.7 |  |
| Without it, side by side | 606 | 118, 102 | 11.0 | 7.9 | 6.1 | 1.8 |  |
| Without it, side by side | 607 | 103, 160 | 10.5 | 22.8 | 11.8 | 1.6 |  |
| Without it, side by side | 608 | 102, 160 | 8.9 | 6.1 | 5.5 | 1.5 |  |
| Without it, side by side | 609 | 102, 160 | 8.1 | 9.8 | 10.5 | **2.2** |  |
| With the rule, slow link | 301 | 77, 142 | 15.0 | 27.4 | 3.0 | 1.3 |  |
| With the rule, slow link | 302 | 77, 142 | 16.6 | 17.8 | 2.2 | 1.2 |  |
| With the rule, slow link | 303 | 77, 142 | 12.3 | 20.0 | 3.0 | 1.1 |  |
| With the rule, slow link | 304 | 142, 135 | 13.8 | 18.7 | 2.2 | 1.4 | **mean read latency after recovery (ms): 28.9, limit 23.7** |
| With the rule, slow link | 305 | 142, 135 | 14.1 | 21.4 | 1.8 | 1.1 |  |
| With the rule, slow link | 306 | 142, 135 | 11.9 | 21.6 | 2.5 | 1.2 |  |
| With the rule, slow link | 307 | 135, 97 | 12.4 | 22.3 | 2.9 | 1.2 |  |
| With the rule, slow link | 308 | 135, 103 | 14.1 | 21.7 | 2.1 | 1.0 |  |
| With the rule, slow link | 309 | 135, 97 | 14.8 | 21.6 | 2.1 | 1.1 |  |
| With the rule, slow link | 310 | 97, 131 | 12.2 | 25.6 | 2.7 | 1.1 |  |
| With the rule, slow link | 311 | 97, 137 | 16.2 | 23.6 | 3.2 | 1.2 |  |
| With the rule, slow link | 312 | 103, 131 | 12.2 | 26.0 | 1.7 | 1.4 |  |

The test stays outside CI for both faults. It checks times and rates, which depend on the machine's load, so it can neither be required to pass nor to fail.
