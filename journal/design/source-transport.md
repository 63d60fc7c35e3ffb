# A source that is short of CPU

## Problem

With TLS, a busy `tidepool source` stopped instead of slowing down. Each request had its own HTTP connection, a
cancellation closed it, and clients abandoned a handshake after 3 s and began another. On one machine, commit 3cccc37:

- Sweep seeds 7034 and 7038 on 8 cores failed after 13 and 17 s, when the source no longer answered.
- `source_overload` with 896 or 4,096 hosts completed no read in 10 s. The six cases together opened 179,000 connections
  and overflowed the listen queue 103,000 times.

All figures are single runs on a 32-core machine with a load average of 40 to 140, unless several are given. Absolute
rates varied threefold between runs, so counts say more than rates.

## One connection for each thread and endpoint

Requests use the RPC layer, and the first byte of a connection selects RPC or HTTP, so no address changes. Both protocols
share the limits and the code that reads objects.

| 8 cores, TLS | 3cccc37 | After |
|---|---|---|
| Seed 7034; 7038 | Failed; failed | 0.11%; 0.04% stall, with this change and the handshake changes alone |
| Seed 52006 | 12.8% stall | 0.10%; 50 connections to the source |
| Seed 52028 | 21.9% stall | 0.11%; 83 connections |
| Seed 7034 with 62 endpoints | 54% stall | 58%; 4,925 connections |
| The same with ten times the source's rate | 0.06% | 0.07%; 2,388 connections |

62 endpoints did not reproduce the collapse, since they spread the handshakes. Their stall comes from the throttle: each
endpoint gets 3 MiB/s, and the blobs are too few to balance them. The other new runs include later changes.

- **Heartbeats** belong to the connection, not to the request. One task visits all connections, and slows down above
  2,000 waiting ones.
- **Uploads** are sent against credit that the write rate has granted. Plain TCP backpressure would let a throttled upload
  block the reads of its connection. Credit for memory too was not built, because paused clients would hold it.
- **Replies** are cut at the boundaries of the client's destinations, so each arrives in its final memory.

## Handshakes

A cap on concurrent handshakes was not built: with round trips of 250 ms, 64 slots allow 256 a second, and 64 silent
connections allow none. A listener instead accepts one connection in each turn of its event loop, and one more for each 2 ms
that the previous turn took. A client times out its TCP connection, which costs the server nothing, but keeps a begun handshake.

By itself, this pacing raised the ratio of the burst below from 0.74 and 0.74 to 0.97 and 0.92 with 4,096 hosts, in alternating runs.

## Multiplexing was not enough

`source_overload` requests ten times the peak rate of 16 KiB reads from a source on one core, for 10 s. I expected the first
version to pass.

| Code | 32 hosts | 896 hosts | 4,096 hosts | Refusals with 896 hosts |
|---|--:|--:|--:|--:|
| 3cccc37 | 3,500 reads/s | 0 | 0 | |
| Multiplexed | 20,300 | 6,900 | 1,100 | 221,000 |
| Congestion marks, a slot less for each refusal, and cached opens | 19,700 | 8,500 | 1,000 | 108,000 |
| That, and concurrency starts at 16 | 20,700 | 16,700 | 5,300 | 1,600 |
| That, with limits for each job and a bounded backlog in the benchmark | 40,400, 26,600 | 26,400, 25,200 | 24,700, 25,900 | 600, 3,100 |

1. **Refusals were the next work that overload created.** A client raised its limit until it was refused, and a single refusal
   costs the same system calls as a read. The server now marks its replies at half the queue length of a refusal, and a mark takes
   one slot. After the first flight, refusals stopped entirely. A window that the server computes from its connection count
   was not built: idle connections would throttle a lone regional node.
2. **The first flight** of 128 requests from each host caused the remaining refusals.
3. **Context switches** for opening files on worker threads were a third of the profile. `openat2` with `RESOLVE_CACHED` avoids
   them. The best rate of 8 hosts rose from about 30,000 to about 50,000 reads/s, in runs that did not alternate.
4. **A cancellation freed its slot at once,** so reads that all timed out reached the server at their arrival rate. A job now
   backs off when its cancellations exceed its completions by its limit. A first budget of 128 left another job 27% of the
   peak with 896 hosts; with the smaller one, and the bounded backlog, it has 83%, 91% and 122% with 32, 896 and 4,096 hosts.
5. **The benchmark's own hosts** collapsed twice to under 30 reads/s. Their unbounded backlog starved their event loops, while a
   GiB of replies waited in their sockets.

The peak depends on the number of hosts, because few connections share system calls: 8 hosts reached up to 87,000 reads/s where
896 reached 30,000. The ratios therefore compare with the same hosts, already connected.

| Burst rate ÷ peak rate, final code | 32 hosts | 896 hosts | 4,096 hosts |
|---|---|---|---|
| Each run | **0.90, 0.37, 0.62, 1.10, 0.58** | 0.83, 0.87 | 1.05, 1.14, 0.97, 0.92 |

The peak is the best of several short windows, which favors it on a noisy machine. A ratio above 1 means that a deeper queue
shares more system calls than the closed loop of one read for each host. With 32 hosts the burst gets 27,000 to 52,000 reads/s
without refusals, but the peak varies from 45,000 to 71,000. Smaller batches are the likely cause, which was not isolated.

On an idle machine of 8 cores, three later runs with 32 hosts gave 0.85, 0.82 and 0.81, with peaks of 30,400 to 32,000 reads/s, and
one with 896 hosts gave 1.12. The ratios by the server's CPU time were the same within 0.01. The figures far below 0.8 were
therefore noise, but the margin with 32 hosts is small: the second half of one burst had 0.77.

## Marks must name a job

At first a mark lowered the limit that all jobs of a client share, and every job was marked. `overload_refusing_source` with TLS
then broke a bound once. Marks now go only to jobs with at least their share of the queue, and lower only their limit.

| Code | Background client without a completed read (limit 30 s) | Latency of the low-rate job |
|---|---|---|
| 3cccc37 | 8.6, 20.3 s | 1.2, 2.4 s |
| Shared limit | **32.4**, 17.9, 11.3 s | 3.6, 4.7, 2.2 s |
| Limit for each job | 17.4, 20.1, 26.1 s | 2.6, 1.7, 3.0 s |
| That, and writes stop at a quarter of the queue | 10.7, 14.1, 11.1 s | 1.4, 2.4, 2.0 s |

I first suspected the mount's read-ahead, which no longer counts as due 1 s late. The histories showed 3 to 9 commits during
the overload, against 1 before: marks kept the queue below the half at which writes were refused, and each publish took a job's share
of the rate. Writes now stop at a quarter, where marks begin.

## Early reads

Reads that are needed more than a second ahead would fill a client's slots while they wait behind other hosts' due reads. They
have their own slots and limit in the client, and a quarter of the server's queue. In simulation, with 2,000 early reads pending
at 100 reads/s, each due read takes under 35 ms and the source stays busy.

When the CPU is the limit and the data is cached, requests wait in the event loop, in order of arrival. Marks keep that queue
at about 2,000 requests, or 0.1 s.
