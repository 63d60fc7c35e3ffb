# Connections and concurrency for an S3 store

## Problem

A thread began with 128 concurrent reads, each on a new connection. A cancellation closed its connection,
a handshake was abandoned after 3 s while the server still worked on it, and one failure emptied the
pool. Each of these gave a slow store more work. Only errors and stalled bodies lowered the concurrency,
and a congested link gives no errors. [source-backpressure.md](source-backpressure.md) has the earlier attempts.

## The pool

| Rule | Reason |
|---|---|
| A request takes the next connection that is released or established | A handshake then outlives the request that caused it |
| Eight handshakes at a time, and one more for each success | A slow server gets eight, and a fast one a doubling in each round |
| A handshake has the idle timeout, and only the TCP connection has 3 s | The server is working on it |
| A cancelled read of up to 256 KiB is drained | Encrypting it costs less than a handshake. The body gets only the duration of the last handshake, so a congested link does not carry it |
| A draining connection counts as a handshake in progress | Otherwise each cancellation frees a slot while the store still holds the request |
| A failure closes one connection | The request is repeated on a new one. Trying the pool in turn would let one bad request close them all |

In `S3ConcurrencyTest`, eight readers that time out after a quarter of the store's latency use 8 connections
in 10 s, and keep at most 8 requests pending at the store.

## The window

`CongestionWindow` counts reads, starts at 8 and triples in each round. With the scheduler's own slow start it
reaches 128 in the fourth round trip. The figures are from the simulator, with 128 KiB reads.

| Store | First design | Final design |
|---|---|---|
| Lognormal latency, median 100 ms, p99 1 s; at most 776 reads/s | 28 reads/s | over 699 |
| Latency rises from 20 to 600 ms by itself; at most 213 reads/s | 2 reads/s, for over 20 s | at least 20, and 197 after 6 s |
| Eight workers, 500 readers: requests pending at the store, which stays busy | 108 | 45 |

- I first marked each response that took four times the lowest mean, and halved at 15% of marks. A long tail
  has that many at any concurrency. A standing queue delays every response, so it now takes eight in a row.
- A latency that persists with eight reads is the store's own, and becomes the new base at once. Doubling
  the base each second, at a limit of one read, still cost 12 s.
- The moving average of marks rose towards 1 during a long congestion, and then took 30 reads to fall. It is now
  capped at its threshold.
- Fast growth directly after a decrease overshot, so growth is slow for 5 s.

## A link of 1 MiB/s

`./dev chaos --source minio --fault overload_refusing_source` allows a background client 30 s without a
completed read. Each figure is one run, with up to six at a time on a machine with a load of 45 to 150 on 32
cores. The read engine changed between the two tables. "Replacement" is `StarvationDetector`.

| Code | Longest wait (s) |
|---|---|
| Before | 28.7, 59.6 |
| The pool and the window; a job with at most 1, 4 or 8 reads does not wait | 33.0; 26.9; 25.0 |
| At most 8, and no reissue of a silent body under congestion | 62.5 |
| At most 8, and replacement | 27.5, 29.2, 26.2 |
| At most 4, and replacement | 51.9 |
| At most 16, of which 4 run | 45.7 |
| At most 16, of which 4 to 8 run; a backlog also pauses between reads | 39.6, 58.3, 36.7, 38.2 |
| A job waits only if its last reads arrived late | 37.5, 52.9 |
| That, with the pause; with replacement; with both | 50.7; 42.1; 19.1 |

| Code, all with replacement | Longest wait (s) |
|---|---|
| Only the late reads wait, in a queue of their own | 48.7, 59.3, 57.3 |
| That, with the pause | 49.0, 47.4, 48.6 |
| At most 8, and a backlog keeps one read for each MiB | 23.8, 32.5 |
| The same for each 2 MiB | 35.0, 38.3 |
| The same with 4 or 6 in place of 8, and 1 to 2 MiB | 37.5, 30.2, 25.8, 40.9 |
| The same with the pause | 51.5, 48.3, 49.5, 34.6 |
| Size classes, 4 to 8 reads, and one for each MiB or 1.5 MiB | 32.7, 36.7, 34.7, 33.5, 46.3 |
| Size classes and at most 8 (kept) | 23.7, 25.4, 47.7, 27.3, 27.5, 43.4, 27.7, 19.6 |

Traces of every transfer, and `ss -ti` at the store, showed three causes.

1. **One connection starves.** The link drops a third of the packets in the sender's own queue. Single
   connections then got 6 to 12 KB/s for up to 50 s, where the others got 50. With replacement, the longest
   transfer took 21 to 24 s in five traces, but 49 s in one where the flood kept 40 connections.
2. **A job of many independent clients is taken for the flood.** Its reads of 10 KB then waited up to 62 s behind
   one large read. Every stricter rule, and the pause, made this more frequent. I expected lateness to identify
   the flood, but many of its reads reach the source with a new deadline, and a job that waits makes its own next
   reads late. With size classes, no read of a few KB was among the longest waits any more.
3. **The link is simply full.** The flood gets about 18 of the 75 MiB, other reads 30, and the rest is
   probably the writers' `verify` commands, which I did not trace. With 20 connections each gets 50 KB/s, so 1 MiB takes 20 s. The
   mount reads 128 KiB at a time, and needs 35 s for 1.9 MB. The flood's first 40 reads also run for
   10 s before the limit has any effect.

The third cause remains, so **the kept code passed only 5 of its 8 runs.** In the run with 19.6 s, a host of the
flood waited 36.9 s, and its limit is 30 s too. These runs had no trace. The 43.4 s was a read of 1.9 MB through the
mount, and the 47.7 s began 2 s into the overload. Two runs of the earlier code are too few to show a gain in the
pass rate. The rejected designs were switches in a working tree, and were not committed.

[s3-receive-window.md](s3-receive-window.md) continues from here.

## Addresses, throttling and keys

- A connection races a host's addresses 250 ms apart. That alone did not suffice: a hung server's kernel
  accepts connections, so each one chose it again. An HTTP client therefore also starts each attempt with the next
  address. RPC does not, because a host's addresses may belong to links of different speed.
- Every code in botocore's list of throttling errors is retryable. A test takes the list from botocore.
- The response to HEAD has no body that names its error, so after status 400 a GET of one byte asks for it.
- `TCP_USER_TIMEOUT` also applies to a peer that only does not read. Raising it everywhere would delay the detection
  of dead nodes, so only the gateway's listener has a longer one.
- A session updates its sending key after 256 GiB. TLS 1.2 has no such message, so that connection closes.
