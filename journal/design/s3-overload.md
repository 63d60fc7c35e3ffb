# Congestion control for an S3 store

## Problem

With MinIO, `overload_cpu_starved_source` always failed, and `overload_refusing_source` failed in 3 of 11 runs. [An earlier
attempt](#the-reverted-rules) was reverted. In a new trace of the starved store, heads took 6 s in the median, and 302 of the nodes' 482
requests for the flood were cancelled or timed out. The flood kept 27 to 54 requests at the store, and the low-rate job's failovers
another 20 to 35. That job waited 41.1 s. Two runs of the slow link gave 22.0 and 15.5 s.

## Design

`CongestionWindow` has one signal: a read's duration, or its age while it runs, against `DelayTarget`. It replaces the separate rules for
heads, bodies and stalls, the rule that raised the base latency, the decay of the base rate, and the backlog flag.

| Part | Reason |
|---|---|
| The target is four times the best duration so far, and at least 640 ms | No queue raises a minimum. A step from 20 to 600 ms must cost nothing, and eight workers at 100 ms must keep under 64 requests, which leaves only 600 to 800 ms for this bound |
| A read sets its flow's window to the window at its start, times target / age | It can be repeated while the read runs, and needs no rounds |
| A delay counts only if no read of the flow met the target meanwhile | A long tail is not a queue |
| Below a window of two, a slot waits a multiple of the head latency | A process that is alone on a slow link has fast heads, so it keeps the link full |
| Demand reads have a reserve of 32 small or 8 larger reads. Each read beyond it, or each overdue arrival, removes an eighth | Equal windows cannot pass: the flood has five flows, and a job of eight clients has one |
| A slow response explains a silence of four times its age, and triples the idle timeout | Failovers and retries were most of the load. An unanswered request explains nothing, so a partitioned node still fails over |
| Overdue reads keep their order of arrival | In deadline order, some reads of the flood waited 75 s and held their host's window |

The small receive window and `StarvationDetector` remain beside it. The window now only selects the reads that get the former.

## Wrong guesses

- **Pacing would replace the small receive window.** Without it, `verify` and the flood took 40 of the link's 75 MiB, and not 22. A new
  process ends before any window has an effect.
- **Fewer large reads would help the small ones.** A reserve of 1 MiB, but at least three reads, gained nothing. Three late parts of a
  read through the mount then waited 10 to 13 s for a slot.
- **The target could double after each 30 s at the minimum window.** With 16 simulated hosts, each doubling pushed the others to their
  minimum, and the queue reached 5.5 s in five minutes. One step, to 2 s, holds it at 2.8 s.
- **Growth could use the window at a read's start.** The first read of a batch waits for none of the others, so a window whose
  equilibrium is 5 reached 16. Growth now uses the read's position.
- **Proportional growth would suffice.** After a step from 20 to 600 ms it gave 13 of 213 reads/s. Windows now triple in each round
  unless there was a standing delay in the last 15 s.
- **The backoff of `StarvationDetector` caused the longest transfers.** Without it, 0.7 MB still took 24 s on a node with few other
  bodies, probably because the median was that body's own rate. A body that gets under four times the rate of a small window is now replaced too.

## Tuning runs

Three ran at a time on 12 cores of a shared machine, beside builds. The rejected designs were not committed. Failures are bold.

| Code | Starved: low-rate latency (s), limit 15 | Link: background wait (s), limit 30 |
|---|---|---|
| Before | **41.1** | 22.0, 15.5 |
| The window, with a reserve of three large reads | 8.9 | 12.2 |
| That, without small receive windows | | **40.9** |
| Growth by position | 5.0 | 17.3, 25.4, 16.8 |
| That, with a reserve of eight; with three slots at the minimum | | 20.2; 20.5 |
| Order of arrival, and the longer timeout | 7.0, 5.8 | 28.3, 22.1 |
| That, with a reserve of eight | | 18.4, 21.5 |
| A reserve of three, and replacement without backoff; also each second; also a reissue after 1 s of silence | | 21.9; 14.8; **31.5** |
| The same three with a reserve of eight | | 29.4; 23.8; 13.3, 29.9 |
| The last with backoff; with three slots | | 23.1; 20.7 |
| A reserve of eight, the reissue, and replacement by the small windows' rate (kept) | | 22.4 |
| That, with three slots | | 21.8, 20.0 |

The first version of the window corrected the starved store by itself. On the link, no later change has a gain that so few runs can show.

## Final runs

**Neither fault has passed 12 runs in a row, and the slow link still fails in some.** The load was 20 to 33 where it was sampled. In the first series, only a read
without any queue ended the relaxed target. In the second, which is the kept code, any read within the ordinary target does.

| Measure | First series | Second series |
|---|---|---|
| Starved: low-rate latency (s), limit 15 | 4.2, 8.9, 6.7, 6.4, 6.8, 5.9 | 4.7, 5.2, 3.3, 6.0, 4.0, 5.8, 5.0 |
| Starved: mean / minimum of the flood's reads by host, limit 2 | 1.1, 1.3, 1.7, **2.1**, 1.2, 1.5 | 1.5, 1.5, 1.3, 1.2, 1.9, 1.3, 1.4 |
| Link: background wait (s), limit 30 | 18.1, 18.3, 18.1, 21.5, 21.4, **31.5**, 14.3, 19.1, 22.2, 20.6 | 24.1, 19.3 |
| Link: wait of a host of the flood (s), limit 30 | 21.3, 13.6, 11.7, 14.8, 16.3, 15.3, **30.8**, 14.6, 13.8, 14.6 | 12.0, 16.7 |

These runs had no trace. In the run with 2.1, one host completed 203 reads and the others 40 to 55. Its rate rose after 40 s, so I blamed the relaxed
target, but the second series still has 1.9. The 31.5 s was a read of 1.7 MB through the mount. With `tidepool source`, both faults passed once,
in the first series. After the fault, MinIO served the flood's backlog in 8.9 to 13.7 s, against 11.7 to 12.4 s before this change.

## Throughput

Reads of 128 KiB per second in the simulator, before and after, with the store of `S3ConcurrencyTest`. Each is one deterministic run.
The lognormal store's p99 is ten times its median. Prefetches give the same figures as demand reads.

| Workload | 1 ms | 20 ms | 100 ms | 300 ms | 600 ms |
|---|--:|--:|--:|--:|--:|
| 500 readers, first 20 round trips | 79600; 79600 | 5240; 5240 | 1048; 1048 | 349; 349 | 175; 175 |
| The next 60 | 104400; 104400 | 6400; 6400 | 1280; 1280 | 427; 427 | 213; 213 |
| The same, lognormal | 69400; 69400 | 3981; 3981 | 838; 842 | 283; 282 | 142; 141 |
| Batches of 64 | 51627; 51627 | 3168; 3168 | 625; 625 | 196; 196 | 91; 91 |
| The same, lognormal | 5743; 5743 | 297; 297 | 59; 59 | 19; 19 | 10; 9 |
| First 20 round trips after a step from 20 ms | 82400; 82400 | 5370; 5370 | 1074; 1074 | 320; 358 | 160; 179 |

## What remains

- The slow link still loses packets, so single connections starve, and the background wait has a long tail. Limiting the segment size or
  the receive window of every connection on a slow link would end the loss, and was not tried with this window.
- Manifest pages, and the later parts of a long read, arrive overdue without a backlog. Five of them in one flow get small receive windows.
- A flood escapes at a node where it has few reads, because a few overdue reads leave most of the reserve. That probably causes the unequal shares.
- On the slow link the flood completes under one read a second, so one of its four hosts can go 30 s without any. Three slots gave 13.7 to 20.1 s in four runs.
- A store that was fast and then takes over 2 s for good leaves a backlog at the minimum window for as long as that lasts. Between 0.64
  and 2 s, that lasts 30 s. The earlier rule adapted within seconds, because it took any queue for latency.
- A process that starts during an overload takes its first read for the base, until it sees a faster one.

## The reverted rules

**The rules below are not in the product.** They are commits ae056b3, b9973a3 and 3842a2a, which "Restore the backlog rule for S3 stores" reverts.
They needed two existing tests to use late readers, and an independent review found both weaker: 16 readers that are on time no longer yielded a
congested link, and one small read on time unthrottled its job's backlog. Neither fault test passed every time with them either.

### Problem

With MinIO, `overload_cpu_starved_source` always failed and `overload_refusing_source` failed in 3 of 11 runs
([s3-receive-window.md](s3-receive-window.md)). A trace of every read (queued, admitted, sent, head, end, limit, base latency,
lateness) gave three causes.

1. **Each process took the common queue for the store's own latency.** The rule "a latency that persists with eight reads is the
   new base" assumed one client. Five nodes raised their base from 5 ms to between 0.8 and 5.6 s, and their limits to as much as 43. Heads
   took 6 to 7 s, which nothing explained, so readers failed over or timed out: 1,374 of the low-rate job's 1,479 requests were cancelled.
2. **A burst made a backlog for good.** The background job once had nine reads of about 256 KiB at the regional node. It then ran two at a
   time with small windows, so its flow never emptied, and a read waited 32 s.
3. **The flood escaped** through a node where it never had nine reads, and ran at the full rate there.

Lateness separates the jobs well. After the first 2 s, every read of the flood arrived about as late as the overload was old.
Those of the background job arrived on time, except for single ones that were up to 7.5 s late.

### Rules

| Rule | Reason or cost |
|---|---|
| Three heads in a row above 1 s and four times the lowest latency are an overload. The limit falls to its minimum, and silence causes no failover | With eight in a row, two nodes needed over 20 s to notice |
| A limit above 32 only halves | One pause of a fast store would otherwise cost seconds |
| That threshold doubles in 30 s at the minimum, up to 3 s | A store that becomes slower than 3 s for good leaves a backlog two reads on each thread |
| Four late arrivals in a row make a backlog, and one arrival on time ends it in all of the job's size classes | A flooding job with one reader that is on time gets eight reads on each thread |
| Lateness is taken before the node's own request scheduler | By inference from untraced runs, a throttled job made its own reads late |
| Only a flow's first burst is a backlog, for 4 s | With a second threshold of 24 reads, a low-rate job that had fallen behind stayed at two reads, and waited 40 s |

A general delay-based window was not built. Its minimum for five nodes and several jobs is the same as this one's. The small
receive window stays. In the simulator, the earlier tests of stores with 20 to 600 ms of latency pass unchanged.

### Runs

Three ran at a time on 12 cores of a shared machine of 32. Other work used those cores too, including builds and tests of this change.
The starved MinIO gets 2 ms in every 100 ms only if it is scheduled at once, so the load lowers its capacity. Failures are bold.

| Code | Load | Starved: low-rate latency (s), limit 15 | Link: background wait (s), limit 30 |
|---|---|---|---|
| Before | 35 | **57.1** (and background 37.2) | **32.1**, 19.4 |
| The overload rule with eight heads; a burst expires unless reads are late | 15-22 | 6.0, 6.7 | 20.7 (**shares 2.4**) |
| Late arrivals alone make a backlog | 35-70 | 14.4 | 21.0 (**request rate after recovery**), 16.9, 15.5, 19.7, 18.5 |
| Halving above 32, and the bound of 3 s | 52-66 | 12.3, **41.2** | 19.5 (**R**) |
| Three heads | 53-68 | **17.4** (and background 30.0), **29.5**, 9.4, **18.2**, 9.3 | 17.9, 27.7, **30.1**, 25.7 (**R**) |
| Lateness before the scheduler; an arrival on time ends the backlog | 38-52 | 12.2, **39.9** (and background 30.0, R), **25.6** (and the flood 35.6) | 14.8, 21.0, 18.2 (**R**) |
| Only the first burst counts (kept) | 31-49 | **16.9**, 7.6, **16.5** | 25.1, 16.5, 19.7 |
| The same | 13-33 | 5.1, 12.2, 6.3 | 21.9, 29.1, **34.3** |

R is the mean read latency after recovery. In each such run the flood's 6,000 reads took over 20 s to drain, and so reached the
measured window. At a load of 35 they took 13 s, before and after this change.

### What remains

**The starved store still fails: 2 of the final 6 runs,** both with a read from the first 4 s, at a load above 30. The final runs had no trace.
In the traced runs with high latency it answered about ten requests a second or fewer. Before any node had seen three
responses, 34 to 45 reads of the flood were running, and heads took 4 to 7 s for the first 20 to 30 s. The low-rate job sends two reads a
second through one node, whose eight slots then complete fewer. Some heads also exceed the idle timeout of 10 s, and are requested again.
Even at its minimum the flood has two reads on each of five nodes, about as many as the low-rate job. A limit for a job across nodes
would be needed, and was not built.

**The slow link still fails: 1 of the final 6 runs,** at a load of 14, which shows no gain over 3 of 11. That was a read of 1.96 MB through the mount.
Its cause was not isolated. In traced runs, ordinary connections still starved: one read of 1 MB took 22 s on five connections.
