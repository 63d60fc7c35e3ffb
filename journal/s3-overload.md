# A queue inside an S3 store, and what a backlog is

**The rules below are not in the product.** They are commits ae056b3, b9973a3 and 3842a2a, which "Restore the backlog rule for S3 stores" reverts.
They needed two existing tests to use late readers, and an independent review found both weaker: 16 readers that are on time no longer yielded a
congested link, and one small read on time unthrottled its job's backlog. Neither fault test passed every time with them either. The traced causes stand,
and the rules are the starting point for a design that keeps both guarantees. The product's figures are those of the row "Before".

## Problem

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

## Rules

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

## Runs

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

## What remains

**The starved store still fails: 2 of the final 6 runs,** both with a read from the first 4 s, at a load above 30. The final runs had no trace.
In the traced runs with high latency it answered about ten requests a second or fewer. Before any node had seen three
responses, 34 to 45 reads of the flood were running, and heads took 4 to 7 s for the first 20 to 30 s. The low-rate job sends two reads a
second through one node, whose eight slots then complete fewer. Some heads also exceed the idle timeout of 10 s, and are requested again.
Even at its minimum the flood has two reads on each of five nodes, about as many as the low-rate job. A limit for a job across nodes
would be needed, and was not built.

**The slow link still fails: 1 of the final 6 runs,** at a load of 14, which shows no gain over 3 of 11. That was a read of 1.96 MB through the mount.
Its cause was not isolated. In traced runs, ordinary connections still starved: one read of 1 MB took 22 s on five connections.
