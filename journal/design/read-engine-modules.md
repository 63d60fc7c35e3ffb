# Splitting the read engine

**Problem.** `ReadContext` was one mutable object that 17 files read and wrote. Herd logic was in 19 files,
and a change to a window could not be judged without reading the hedge rules, which read the same counters.

## What was done

The engine is now five modules: `routing`, `stall`, `flow`, `fetch` and `serve`. The first three own their state
and call none of the others. A fetch holds one `FetchRoute` and one `ProgressMonitor`, which are its only access to
herd state and to latency and rate estimates. The split was committed by itself (f2f99c1), and the 161 remaining
engine tests passed with unchanged seeds and limits, so later changes could be measured one at a time.

A rewrite from an empty directory was rejected. Most of the engine's rules exist because a fault test failed without
them ([failover](failover-timeouts.md), [hedging](hedging.md)), and a new engine would have had to find them again.

## Removed

Commit bd94076 is the last that has all of these.

| Mechanism | Reason |
|---|---|
| Radix trees, `relay = "radix"` | Slower than the double binary tree in every measured herd |
| `relay = "none"` | It existed only for one comparison |
| Percentile hedging | It hedged 17% of the bytes, and had a worse slowest read |
| Pacing of a job beside another, and reply deferral | Together they saved about 15 of 66 ms of another job's stall on 100 MiB/s links. Both assumed such links, and the pacer had caused a 1.45 s read |
| The table of eight timeouts | One linear rule of the distance from the source gives the same values. The distances are still a table |
| The queue hedge and its 50 MiB/s | Replaced by [lateness at the measured rate](rate-based-hedging.md) |

## Kept, although they were candidates

| Mechanism | Reason |
|---|---|
| The one-block probe | It takes a congested herd from 1.14 to 1.03 times its size from the source, and nothing replaces it |
| The refund after a silent node | Without it, a host that is cut off from its peers spends its budget in two steps |
| The census and `TreeEdges` | Not remeasured on fast links, so there was no evidence for removing them |

The aim of half the mechanisms and constants was missed. Stripes, the owner bypass, the rate estimate and the
neighbor grid were added, about as many as were removed.

## Hops and queues

| Hop | Level | Used |
|---|---|---|
| The host's node: memory, then flash | 255 | By clients, which copy its blocks from shared memory |
| A tree parent, then a backup | 128 + depth | In a declared reader group |
| The group tracker, then an earlier requester | 66 + depth | Otherwise for the first fetches of a version, and while many are redirected |
| A neighbor | 3 | If the owner is not connected |
| The owner, by rendezvous hashing weighted by capacity | 2 | Always |
| An earlier requester, then a backup | 3 + depth | If the owner redirects |
| A regional node | 1 | If there is one |
| The second-ranked host | 1 | If those fail |
| The source | 0 | Last. Only it can fail a read |

Only the owner and the regional node retain a chunk. If either would not retain a miss, it sends the
requester on to the next tier, and the owner redirects later readers to that requester. A regional node
also declines misses while it is backlogged during a restore.

Every queue is bounded in bytes, shares its capacity between jobs, and serves the earliest deadline first.
It admits a stripe as a whole, and charges each request a minimum size, which also bounds their number. The queues that wait for
the source have a reserve, as large as themselves, for jobs whose due reads hold less than an equal share.

| Queue | Size |
|---|---|
| One job's local reads | What arrives in a fraction of a second, up to `max_inflight_bytes` and a share of the thread's memory |
| Local hits in a source outage | Half of a job's smallest window. If its job's window has stalled for 1 s, and the source is silent, slow or gives errors, a read asks the caches for their blocks. It holds a slot here while they have all that it needs |
| Prefetched blocks | The cache's allowance |
| Peers' flash hits; peers' misses | A share of the thread's memory each. The node declines requests beyond a fixed count, because its requesters' windows add up with the cluster's size |
| Source reads | A share of the thread's memory |
| Replies for slow or paused requesters | A quarter of the thread's memory, or one largest stripe. Beyond it, the node declines the requests of connections that accept nothing |

No fetch waits for cache space: blocks that do not fit pass through the heap.
