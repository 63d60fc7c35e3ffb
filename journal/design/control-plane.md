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
  to 2 s.

## Second pass

The benchmark first had to be repaired. Its named-pin phase failed, because it bypassed the client,
which now creates the pin. With the real client, one run took 47 s: clients bypassed their starved
nodes, and since all hosts shared one boot id, every node then received every direct pin. It also
never restarted nodes slowly enough for them to become unavailable, which hid quadratic traffic.

Before is ebfdd0f with the repaired benchmark. After is 95db2c7, or a few lines short of it in the quiet
run, and includes the new event loop and the pool of coroutine frames.

| Machine | Code | Join | Open | With a named pin | With two kills |
|---|---|---|---|---|---|
| Quiet | Before | 2.98 | 0.98 | 2.12 | 4.53 |
| Quiet | After | 1.97 | 0.71 | 1.02 | 2.29 |
| 22 of 32 cores busy | Before | 5.85 | 2.36 | 3.15 | 7.41 |
| 22 of 32 cores busy | After, two runs | 4.35, 3.43 | 2.03, 1.32 | 2.40, 1.44 | 3.70, 2.39 |

| Change | Its own effect |
|---|---|
| Updates carry availability as a bitmap instead of whole members | A start after a graceful stop: 662,509 B per host before, 1,158 to 1,718 B after |
| The member list is polled once a second, and the watermark only after a write | etcd's idle CPU above that of Raft's own heartbeats: 0.09 cores before, under 0.01 after |
| An open completes a named pin that is being created, instead of sending its client to create it too | Not isolated. It is the only change to that phase, whose extra host CPU fell from 12.6 s to 2.0 s |
| A request to etcd is repeated as soon as a member reports a new term | Not isolated. In virtual time, under 0.3 s instead of the timeout of 0.4 s or more |
| The silence before a ping doubles within a call | Not isolated. The surviving metadata node had used 7.0 s of CPU for a release phase, and 3.8 s in the next busy run |

- I expected a batching delay behind the slow lone requests. There is none: a linearizable read through
  etcd's JSON gateway takes 2.7 to 4.1 ms on this machine. Asking the leader instead of a follower saved
  0.1 to 0.8 ms, and was not adopted. Answering without etcd needs leases, and so clocks.
- Dropping the condition of each key would lower the CPU time of a 120-key transaction only from 37 ms
  to 35 ms. Packing them into one key takes 21 ms, but releases would then conflict. Neither was built.

## Opens during the creation of a named pin

Until the pin was active, each batch of opens read its 120 keys from etcd, failed, waited, and was
submitted again. Such opens now share one read of the dataset's head.

Three alternating runs on five cores of a busy machine, in seconds:

| Hosts, rounds | Code | Open: median (worst) | With a named pin |
|---|---|---|---|
| 640, 9 | Before | 0.69 (0.74) | 0.70 (0.94) |
| 640, 9 | After | 0.67 (1.09) | 0.68 (0.95) |
| 1,536, 6 | Before | 1.50 (1.67) | 1.72 (2.47) |
| 1,536, 6 | After | 1.46 (1.63) | 1.68 (2.01) |

The differences are within the noise. The change stays because an open now submits one transaction. An
open that arrives before the pin still makes three requests: open, create and open. Creating the pin in
the first would let a delayed duplicate create it again after its release.

## Member lists of clients

Every reading process asked a metadata node for the member list every 5 s, over a connection of its
own. No benchmark showed it, because they run few reading processes on each host. 4,096 hosts with 8
ranks of 8 loader workers would open 262,144 connections, against a limit of 65,536 a metadata node.
Clients now ask their host's node. The list of a node that is cut off from the metadata service is
outdated, which can only slow a read.
