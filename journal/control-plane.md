# Opening a version on 4,096 hosts at once

## Problem

32,768 opens arrive within 300 ms, and each needs a durable pin within 1 s. etcd accepts 128
operations a transaction, and its JSON gateway is the most expensive step per key.

## Design

A node batches its processes' opens into one catalog record, and a metadata node batches up to 120
records into one transaction. Neither uses a timer: requests that arrive during a batch form the
next, so a lone open is not delayed. Heartbeats go to every metadata node and stay in memory.

## Measurements

All runs shared 32 cores with other work, at load averages of 37 to 80, so differences below about
a factor of two mean little. Times are of the slowest operation, in seconds.

| Change | Hosts | Join | Open | With a named pin | With two kills |
|---|---|---|---|---|---|
| First version (median of 3; one join) | 4,096 | 15.2 | 1.43 | 3.21 | 4.27 |
| First version (one run, as are the rest) | 2,048 | 9.3 | 3.08 | 2.28 | 4.09 |
| With the changes below | 2,048 | 3.6 | 1.24 | 1.19 | 2.29 |
| The same, and one member list per interval | 4,096 | 4.9 | 1.11 | 1.89 | 5.04 |
| The same, 3 transactions in flight instead of 8 | 4,096 | 4.0 | 1.20 | 2.06 | 8.36 |

The changes were measured only together:

- A first attempt writes its pins without reading. The transaction's conditions check the cache.
- Record updates are batched by their actual writes, so 4,096 requests for one named pin share a read.
- Hosts with the same member list share one serialized update. Metadata CPU time for a join of
  2,048 hosts fell from 7.5 s to 2.0 s.
- Requests to etcd are formatted directly, and unchanged state files are not written.

## Wrong guesses and failures

- I expected etcd to be the bottleneck. The hosts use four times its CPU time, so on one machine the
  benchmark mostly measures its own load generator. Removing the reads did not lower etcd's CPU time
  (2.9 s to 3.5 s), because faster replies produce more and smaller batches.
- A ping timeout measured by the clock took a stall of the caller for a dead server. Silence is now
  counted in checks.
- With one metadata node dead, hosts reconnected every 250 ms: up to 16,000 attempts a second. A
  release phase then took 64 s of host CPU time instead of 10 s. The delay now grows with the cluster
  to 2 s. The machine was never quiet enough to measure that change, so the failover target remains
  a miss.
