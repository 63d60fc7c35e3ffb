# Snapshots with a node down, at gigabytes, and at 131,072 ranks

Unless a row says otherwise, figures are from a 32-core Xeon with three times more runnable threads than cores, at raised priority.
Only large ratios count.

## A node is always down

One dead node stopped every snapshot of its job, and at 16,384 hosts some node nearly always is.

| Option | Result |
|---|---|
| The rank builds its part and pushes both copies | Not built. It needs a push path, placement and an origin's report in the rank, and a durable save would still depend on the process |
| **The rank attaches to a random other host's node** | Chosen. Only the staging differs: a private buffer, copied to the node and compared by one checksum. That node holds one more rank's state, and the bytes take one more hop |
| Two sessions during the return | Rejected. A node reports urgently once all its attached ranks have saved, so an idle session would delay each snapshot by an interval. The rank returns when no save is pending |
| Leave a silent node after 1.5 s | Rejected. A short pause would reallocate all staging memory twice. It stays 5 s, in which a snapshot [waits for the node](../bugs/busy-node-skips-snapshots.md) |

The save in flight at a node's death is still lost. A slow link of the origin itself still delays the snapshot.

| Other fault | Before | Now |
|---|---|---|
| A receiver is silent | Replaced after 1 s | Hedged after 0.3 s |
| A receiver trickles | The snapshot waits without limit | Hedged after 0.2 s plus three times the median duration. A fixed timeout would double the traffic of a busy origin |
| A holder trickles in a restore (simulated: 8 MiB, 200 kB/s) | 10.5 s for each read | 2 s once |
| A repair leaves both live copies in one rack, as after a pause of the origin | Counted as healthy | A further repair. The node reports its rack only if it can place a copy elsewhere, so the two views cannot disagree for ever |

## Rates

`snapshot_rates`: 1 GiB on one host, five nodes of eight threads on loopback, in GiB/s. The limits come from the same runs.

| Phase | Before | After | Limit | With TLS | Change |
|---|--:|--:|--:|--:|---|
| Staging, 8 ranks | 0.9 × one copy each | 1.4 × | | | `Write` on four threads |
| Staging, 1 rank | | 23 | 8 for one thread | | The same |
| Save until complete, 8 ranks | 1.7, with TCP at 5.4 | 6.3 | 9.7, raw TCP | 3.6 | Every shard serves pieces, and replicas arrive on transfer threads |
| The same, 1 rank | | 5.4 | | | |
| Restore on the same host | | 20 to 35 | 19, a copy | | |
| Restore on another host, 8 ranks | 4.1, with TCP at 5.4 | 10.1 | 7.7 to 9.7, raw TCP | 4.5 | One holder thread for a part |
| The same, 1 rank | | 1.55 | 2.0, one stream | | A rank receives on one thread |
| Restore through the caches, median and first | | 5.2 to 6.7; 2.3 | | 3.6; 1.4 | |

- Spreading a part's pieces over the holder's threads helps replication, but cost a restoring rank a new connection and a probe for each piece.
  I first used it for both, and the restore stayed at 3.6. Receiving into the caller's buffer lowered the CPU time from 0.82 to 0.79 s/GiB, which is within the noise.
- A save costs 1.0 CPU s/GiB over all processes, and 1.75 with TLS, so 1.1 GB in 30 s takes 3 to 6% of one core.
- A restore of 70 GB in 10 s needs 6.5 GiB/s, which is 6 cores, or 12 with TLS, at the measured cost of the caches' path. It was not run at that size.

## The metadata service

`simulate_snapshot_control --hosts 16384 --metadata-nodes 1`, in CPU seconds of the whole simulation. A host's eight parts each had nine holders.
Giving each part one of the same eight successors keeps the spread of a host's bytes, and a report has 16 entries for a snapshot in place of 80.

| Holders of a part's copy | Snapshots 1, 2 and 3 | The 30 s between two |
|---|---|---|
| 9 | 5.2, 10.1, 10.8 | 4.5 to 6.7 |
| 1 | 2.7, 4.2, 4.1 | 3.4 to 4.2 |

A vote, which carries no part, takes 2.0 s in the same run.

A restore of replicated state was a larger problem, found by counting. With 70 GB restored and 1.1 GB saved by each host, a rank reads about 256 parts, so
the job locates 33 million, in small batches.

| Option | Result |
|---|---|
| A cached encoding, and a call that opens many parts | Not built. The metadata nodes would still send 3 GB, and each caller must know its parts in advance |
| A directory node for each range of ranks | Not built. Every host reads rank 0's part, so one node would accept 16,384 connections |
| The table as a chunk of the read engine | Not built. It needs one checksummed table, but each metadata node has its own view |
| **Pages of 1,024 locations through a 16-ary tree of nodes** | Chosen: 128 requests, and about 16 MB for each host. A page belongs to one attempt, so it is never older than the restore. A missing holder or any error falls back to the service |

The tree has run in a simulation of 300 hosts, and on 70 real nodes with a lost inner node.

## frequent_failures

On 32 idle cores with TLS, seed 31, before the last row of changes below: 8.2% lost, against 8.3 to 10.6% without TLS before, and a target of 8%.

| Phase | Seconds | Limit | What remains |
|---|--:|--:|---|
| Cold start | 3.10 | 2.56 | The source's rate and latency |
| Three restarts | 2.04 | 0.96 | 0.08 each for the spare's process, up to 0.1 of start spread, and 0.36 with the first batches. The spare's first pin adds 0.03 to 0.3 |
| Repeated and interrupted steps | 1.62 | 0 | A snapshot follows every second step, and completes in 0.32 s |
| 116 blocking saves | 4.19 | 0 | 14 ms on the median host, and 33 on the last. All 16 copy 1 GiB through one machine's memory |

| Change | Before | After |
|---|---|---|
| A node with 8 cores or more serves while it allocates its arena: from a restart until the ranks run, s | 0.24 to 0.29 | 0.06 to 0.07 |
| Copy threads 1, 2 and 4: the time at which 90% and all hosts have staged, ms | 34 and 36 | 27 and 32; 23 and 31 |
| The same: the stalls of 25 saves, s | 0.96 | 0.95; 0.96 |
| One checksum worker in place of eight for a small part: those stalls, s | 1.09 | 0.96 |

- I had blamed the roster write for the slow first step. The larger part was the start of the spare's node, for which all ranks wait.
- The first step takes 0.61 to 0.74 s, against a target of 0.54. In the best restart the other hosts have restored after 0.53 s. The spare's first pin needs an identity check, a write
  and a listing at the source, in that order, each with a median of 20 ms and a p99 of 100. Its first read of `/proc/locks` takes up to 40 ms before that.
  Each step protects a pin, so I left them.
- More copy threads do not help when the hosts share their memory bandwidth. The eight checksum workers were my own addition, and took that bandwidth from the last hosts.
- A spare that fetches the lost host's pieces early would gain nothing here: its node starts with its ranks, and they read a slice of all parts.
- Snapshots still cannot borrow the cache's memory.
