# Large reads starved on a slow S3 link, and hosts got unequal shares (one case remains open)

- **Found by:** model-run traces of every S3 read in the [MinIO overloads](bug-s3-overload-duplicates-reads.md), and a simulation of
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
  The target at the smallest window is 0.97 s in place of 0.64 s.
- **Test:** `S3ConcurrencyTest.OnASlowLinkALargerDemandReadHasALargerReceiveWindow` and
  `CongestionWindowTest.HostsGetSimilarSharesOfAStoreWhoseDelayIsNearTheTarget`. The third cause has no test of its own.
  `test_overload_rules_hold_with_an_s3_source` is still expected to fail, and runs only with `--runxfail`.

## Final runs

**The starved store passed 12 of 12 runs, and the slow link 11 of 12.** Seeds 301 to 312 were chosen beforehand, and each ran once on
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

A [later correction](bug-limited-window-keeps-idle-link-slow.md) raised one threshold by the base latency, which is small in this test.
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
waited up to 10 s behind its job's other reads, and took 3 to 9 s. The final runs had no trace. Two remedies are untried: a stream's later
requests could inherit the deadline of its first, or the mount could start its read-ahead earlier when misses are slow.

A host whose flood has few reads at its own node keeps a reserve there, and can complete twice as many reads as the others.
