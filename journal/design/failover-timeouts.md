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
  timeout restarted as the request left the queue (1.20 s in the simulator). A second special case inferred
  that from the sequence of statuses, and one fault run in 15 still had a read of 1.15 s.

## Progress that restarts the timeout

Two patches had each fixed one hand-written scenario. The third attempt began with a randomized one,
`FailoverBoundTest`: 4 to 11 readers on each host, node windows of 2 to 6 MiB, and faults that begin and end
during the reads. Its first version found nothing in 1,000 seeds, because simulated connections all recovered at
the instant when a partition ended. Real ones recover one by one, as their retransmission timers fire, so a node
has live and dead source connections at once. With that in the simulator, and longer runs, reads took up to 1.8 s.

The guess had been that a status needs a flag for progress that is borrowed from a queue. The traces showed
four causes, of which the flag addresses two:

| Trace | Cause |
|---|---|
| 1.17 s | The reads ahead in the queue advanced for 0.5 s, and the timeout restarted from there |
| 1.30 s | Each hedge counted as more bytes in flight, so small reads got the timeout of a bulk transfer, which any progress restarts |
| 1.37 s | The same, and a fallback node's first status reported another request's progress, from before this one arrived |
| 1.77 s | The same, and the time at which a source request was sent became its progress once any other request was answered |

| Change, each added to those above | Seeds with a read above 0.9 s | Worst read |
|---|--:|--:|
| None | 52 of 500 | 1.77 s |
| A small transfer's timeout counts from its start, and a sent request is no progress | 28 of 500 | 1.13 s |
| Bulk is judged by fetches, not attempts, and progress from before the request is ignored | 10 of 1,200 | 1.04 s |

The last read had received 24 of its 64 blocks after 0.6 s. The first rule replaced both the inference and the
tracking of interruptions, so the code shrank. In the test as committed, the old code exceeds 1.1 s with 8 of
1,000 seeds, and the new code never exceeds 0.9 s. With 5,000 seeds its worst read took 1.05 s. Simulated herds read as much from the source as before.

None of that was the cause of the 1.15 s read. Seed 7 passed seven more fault runs, and then failed twice with
reads of up to 1.45 s. Only a trace of the real processes explained it: the read slept in its node's
[pacer](job-isolation.md). Failovers had made the source look slow, so the job was paced, and each read that timed
out at its client and was cancelled kept its reserved start time. The reservations ran 1.5 s ahead. The job then had no running
fetch, so its queued reads reported the other jobs' progress. Now only a fetch that starts delays the next one, and
a job without a running fetch is not paced. Three diagnoses had been inferred from response times and confirmed
on scenarios written to match them; the trace took two minutes.

## Timeouts on congested links

With the fixed timeouts, `herd_uneven_hosts` read 1.10 to 1.12 times the checkpoint from the source, and 1.22 to
1.25 on a quiet machine after the changes above. The simulator showed 1.002, because it has no packet queues. In the
logs, about 140 fetches timed out, nearly all while their parent kept answering. The likely reason is that the
slow hosts' links have full queues, so that a request and its first progress need longer than the timeout to pass
several of them. The 1 s bound leaves no room for longer timeouts, so a false one was made cheap instead: the
fetch reads one block, which also restarts its waiters' timeouts, and pauses before it reads the rest.

| Pause, 128 hosts on 12 cores | Source bytes / checkpoint | A tree with isolated ancestors, simulated |
|---|---|---|
| No first block | 1.141 | Within 1 s |
| 200 ms | 1.029 | **1.15 s** |
| Twice the p90 first-reply latency, only if that exceeds 50 ms | 1.071, 1.062 | Within 1 s |
| Three times that latency, 20 to 250 ms (chosen) | 1.029, 1.020 | Within 1 s |

This differs from the rejected probe at the top: the block is real progress, and is read at the timeout, not before.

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

## The stall rules together

| Event | After | Effect |
|---|---|---|
| Hedge | A stall longer than the usual time to a first reply, and than the bytes in flight need at the measured rate. Or a node keeps sending, but this host's link is idle for most of the wait | The next hop is asked, within `hedge_budget` |
| Failover | A longer stall, of a fraction of the failover bound | The same, without a budget |
| Degraded node | A node reports for a short time that the link from its upstream is slow, or that the source gives it errors | A due fetch asks the next hop. One does at a time, and more while that is much faster, because the source itself may be the cause. None does while the requester's own link to an S3 store is congested |
| Timeout | No progress for a time that rises with the distance from the source, to just under that bound at a client | The source is asked, until the caches progress again |
| Source hedge | The first byte of a due source request is unusually late, and a later request has been answered, so it is in no queue | The request is repeated, within `hedge_budget`, and the first answer is kept |
| Suspicion | An error, or a silent node that a hedge or failover overtook | The engine skips the node until it answers a probe, and longer each time that it fails again |

Earlier attempts keep running, and all end when the last block arrives. A hedge past a node that proves to have failed
costs no budget, because a failover would have sent the same bytes. Time during which the observer itself did not run is
not counted.

Because timeouts grow with the distance, the first node that reaches the source reports progress before its
waiters time out, and a stalled subtree costs one more copy.

A small fetch's timeout counts from its start, and only continuous progress postpones it, so a flapping node cannot restart it. A bulk
transfer's counts from the latest progress. It then reads only single blocks from the source, for as long as the measured delay of its
upstream's statuses explains the silence: hosts that are short of CPU report progress late.

In a restore, many hosts time out for the same chunk, so each tries to avoid reading all of it. If its nodes are silent, it
also asks the next one of its route, whose first block cancels the source read. If most of its first contacts have been slow,
it reads single blocks for longer, because the host that it waits for may still be connecting. If a relay [gets those blocks back](../bugs/isolated-relays-delay-restore.md), it reads all others.

A host whose source is silent tries the caches again, including the second-ranked host, and accepts no
bypass for a while. A client then also asks the owner, in case its request is queued at its host's node. S3 stores send no heartbeats, so dead connections are recognized by
the store's latency.
