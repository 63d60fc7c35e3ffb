# Reaching the source within one second

**Problem.** If every host of a stalled subtree times out together, the herd lands on the source. The first
design made descendants defer to their ancestors, so each ancestor that was cut off from the source added
0.1 s, and a deep tree broke the 1 s bound.

| Option | Decision |
|---|---|
| Cap the deferral | Not built: beyond the cap, the whole subtree reads the source at once |
| Probe the source early, and report the answer as progress | Not built: a relay that dies after its probe holds its waiters past the bound |
| A fixed timeout that grows with the depth, from 620 to 900 ms | Chosen. It needs no protocol, and removed the deferral flag |

In a simulated tree of 128 hosts with the owner and seven ancestors cut off, the only other hosts that
read the source are the roots of the subtrees below those eight, and every read ends within 1 s.

The step between levels is 40 ms at 128 hosts and 23 ms at 4,096. A source that takes longer to answer
receives requests from the next levels too, which are cancelled when progress arrives.

## What the tests found

- A host that owned a chunk and could not reach the source waited forever, although its peers could. It
  now asks the second-ranked host after 2 s.
- With group directories, redirected hosts could time out before the host that fetched for their group.
  One chunk was then read 10 times. A longer warm-up in the test had hidden this, and a review of the
  test change found it. Ordering the three timeouts brought it to 2.
- A request that was queued in a node's read window reported the progress of any other request. Behind
  stalled fetches, and beside a job whose reads succeeded, it therefore waited for two timeouts: 1.24 s in a
  fault run and 1.39 s in the simulator. It now reports only the progress of its own job's fetches.
  That was half of the fix: fault runs still showed 1.32 s. When the reads ahead do make progress, the
  timeout restarted as the request left the queue (1.20 s in the simulator). A status without progress,
  after statuses with progress and before any block, now makes the timeout count from the request's start.

## A connection that is slow but never stalls

In one simulation, a read of 0.5 MB took 4.38 s. The run had a slow cache disk and a limited regional
uplink, and the guess was that their timeouts added up. The disk faults had ended long before. The regional
node sent about 1.2 MB/s, and the request was queued behind 3.4 MB of others. Their bytes counted as its
progress, and the backlog that the slow node caused also lengthened the hedge delay.

A request is now hedged when its blocks have been queued for 8 times what the host's backlog takes at
50 MiB/s. Reading 8 MiB through a regional node at 1 MiB/s:

| Rule | Time |
|---|--:|
| The wait restarts at each block of the request | 7.9 s: the server interleaves requests, so none waited long enough |
| It counts from the last waiting status, and a hedge that wins quickly is refunded | Under 2 s |

It is a hedge, within the budget, and not a failover, so that a congested network does not send every
host to the source.
