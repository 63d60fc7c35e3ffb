# Dividing a slow S3 link between processes

## Problem

`./dev chaos --source minio --fault overload_refusing_source` limits MinIO's link to 1 MiB/s, with a queue of 18
packets. No client may go 30 s without a completed read. The code of [s3-connections.md](s3-connections.md) passed 5 of 8
runs. A trace of every transfer in four more runs (28.3, 31.3, 35.5 and 36.7 s) showed two causes.

1. **The reads that someone waits for had under half of the link.** Of about 35 connections, the flood had 9 to 15 on
   average, and the writers' `verify` commands 6 or 7. An equal share then moves 1 MiB in over 30 s.
2. **The link had more connections than packets.** A sender keeps four segments in flight, so some connections starve.

The tuning runs were on a shared machine with a load of 160 to 410 on 32 cores, up to 14 at a time. That load
also broke the recovery bounds in most of them, because a run needs about four cores. The last two rows of the options
are from a separate machine.

## What a receiver can do

35 closed loops fetched 128 KiB each through the same queue, from a Python server with BBR, for 25 s. One run each:

| Client's socket | Packets dropped, for each 100 sent | Median; longest fetch (s) |
|---|--:|---|
| Default | 78 | 2.8; over 24.8 |
| `TCP_WINDOW_CLAMP` of 4 KiB, which the kernel's tuning seems to overwrite | 72 | 2.7; over 20.3 |
| `TCP_MAXSEG` of 1,400 | 2 | 5.8; 6.5 |
| `SO_RCVBUF` of 4 KiB, set before connecting | 0 | 4.5; 4.5 |
| The same, set on a used connection | 20 | 4.4; 11.4 |
| 2 KiB, and 8 KiB for four loops | 0 | 6.1; 6.1, and 1.5 for the four |

A receive window therefore sets a connection's share, without any message between the processes.

## Options

| Code | Background client without a completed read (s) | A host of the flood (s) |
|---|---|---|
| Before | 36.7, 31.3, 35.5, 28.3 | 21.7, 27.0, 20.9, 36.2 |
| A slow read is split in halves | 35.9, 38.1, 38.1, 42.5 | 17.3, 19.8, 28.6, 16.0 |
| Every read has a window, which grows from 2 to 8 KiB with its age | 52.3, 56.5, 56.3 | 12.5, 15.6, 19.8 |
| 8 KiB, but 2 KiB for a backlog and for `verify` | 34.5, 42.5, 21.9 | 25.9, 23.6, 16.8 |
| Only a backlog and `verify` have a window, of 2 KiB | 21.2, 32.4, 19.5 | 27.9, 20.9, 30.9 |
| That, and a read returns its slot when it changes its connection | 20.5, 31.3, 23.4 | 31.1, 24.3, 23.1 |
| That, and the limit falls to one at once | 16.3, 12.9, 22.7 | 15.8, 17.7, 22.9 |
| That, and starved connections are replaced without backoff (not kept) | 17.0, 16.6, 17.5 | 30.6, 34.6, 20.4 |
| That, and a backlog keeps two reads | 17.9, 26.5, 18.8 | 13.0, 17.2, 12.5 |
| The same with the backoff | 21.0, 26.2 | 11.8, 21.1 |
| That, and the link is measured every 0.5 s in place of 1 s (kept) | 14.2, 19.2 | 13.0, 20.5 |

The rejected designs were switches in a working tree, and were not committed.

- I expected windows for all reads to win, since they end the loss. But each new process starts without one, and takes up
  to half of the link from the others for a second or two. Segments of 1 KiB also kept BBR from filling a raised window.
- Lowering the window of a used connection is dangerous. With segments larger than the window, 16 KiB took 57 s. Small
  windows therefore have their own pool, and no connection ever changes.
- The flood's first 40 reads ran for over 10 s, whatever the limit had become. Returning their slots ends that.
- A node had 3 to 13 reads of the flood, so the threshold of 8 kept releasing it. A backlog now lasts until the job has no
  read of that size. Lateness does not identify it: manifest pages are late by design.
- One small window on each node completed four reads in 10 s, which one of four hosts could miss three times in a row.

## When the link is slow

A window of 2 KiB permits 2 KiB for each round trip. `SlowLinkDetector` applies it only while bodies arrive more slowly than
that, taking the store's lowest latency as the round trip. My first version kept a verdict from before that latency was
known, and a store with 64 KB/s for each connection lost 28% of its rate in `SlowConnectionsAreUsedInParallel`.

**Cost.** A new process cannot tell a queue from a long path. Until its 16th response, its prefetches and `verify` yield
whenever connections get under 512 KB/s, for up to 30 s at a time. A read that someone waits for does not. `verify` now has
the priority of a prefetch, and so half of a job's read window; its rate on a fast link was not measured.

## Result

**The scenario still fails in some runs: 3 of the final 10, and 3 of 20 in all.** The final code ran two at a time on a machine of
8 cores. The runs before it lacked only the correction of the early verdict, and other changes to the read engine.

| Code | Background client without a completed read (s), limit 30 |
|---|---|
| Before that correction, shared machine | 24.6, 14.8, 15.0, 18.1 |
| Before that correction | 17.7, 14.8, 24.0, 16.6, 14.7, 21.6 |
| Final | 22.2, 19.0, 16.0, **30.2**, **31.6**, 17.0, 28.2, 21.0, **35.4**, 27.1 |
| Final, and a replaced connection has segments of 4 KiB (not kept) | 26.8, 22.5, 23.9, 21.6 |

No other bound broke in those runs. In the final ten, a host of the flood waited at most 20.2 s, the low-rate job 10.1 s, and the
backlog drained within 10.4 s. These runs had no trace, so the two remaining causes are inferred.

- **Ordinary connections still starve.** The first two failures were reads of 0.8 MB and, through the mount, 1.1 MB. Traces of
  the tuning runs have transfers of 12 KB/s after four replacements. In the Python experiment, with 13 ordinary connections and
  17 small windows, `TCP_MAXSEG` of 4 KiB lowered the longest fetch from 10.6 to 4.0 s, but raised the median from 1.6 to 2.7 s.
  Four runs of the scenario showed the same trade, and were too few to show a gain.
- **Reads wait for each other above the connection.** In the third failure, five reads of one job on three hosts, of 790 bytes to
  0.6 MB, ended only with the overload. Earlier in it, four reads of one host, one of 6 bytes, ended at the same instant. Either
  that job was taken for a backlog, which then lasts, or the flood's slower reads held the engine's permits.

An eleventh run passed with 21.8 s. The other overloads passed once each with both sources, except that
**`overload_cpu_starved_source` fails with MinIO**, with and without small windows:

| Code | Latency of the low-rate job (s), limit 15 | Background client (s), limit 30 |
|---|---|---|
| A tuning build with `SlowLinkDetector` turned off | 32.1, 30.2 | 27.3, 36.2 |
| That build with it | 42.5 | 52.9 |
| Final | 29.7, 20.1 | 23.2, 19.8 |

In the traces, requests for 16 KiB ran for 8 to 11 s, many without a wait in the `CongestionWindow`, and 18 of 16,000 reads had a
small window. The queue is therefore probably inside MinIO, where the jobs are not known. That was not isolated further.

[s3-overload.md](s3-overload.md) isolates both failures.
