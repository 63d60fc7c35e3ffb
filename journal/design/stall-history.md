# Answering "what stalled my job last night?"

[`top`](stall-diagnosis.md) forgets after a minute, and knows hosts but no jobs. Only a reader knows that it waited, only its node knows the hop, and only that hop may know what it waited for in turn.

## Where the record lives

| Option | Assessment |
|---|---|
| A ring in each node, which the command collects | 16,384 requests for each query, and the host that failed has lost its ring |
| Records in etcd or the source | A stall of the source or of etcd could not be recorded, and a slow job would load what slows it |
| Prometheus alone | A label for each host and hop is millions of series, and a rate hides a stall of 100 ms |
| **The memory of every metadata node** | Chosen. It needs neither etcd nor the source. The restart of all nodes loses it, and Prometheus then still has each minute's worst stall |

These were compared on paper.

## How a cause is found

| Option | Assessment |
|---|---|
| Each reply carries the reason for its delay | Exact for finished reads, but it changes every hop of the data path, and a paused node or an unfinished read sends no reply |
| **Each process reports periods, and the metadata node joins them by host and time** | Chosen. A read in time costs one list insertion and two clock readings |

A report gives the age of a period, not its time, so clocks need not agree. The join is a heuristic: a hop counts if it was late during the job's longest wait, even if another job's read was the one that it delayed.

Four cases shaped it:

- A paused node finds, when it resumes, that all its fetches were late and all its peers silent. Nodes therefore measure their own pauses with a timer, and their own silence takes precedence.
- A silence ends at the hedge, after some tens of milliseconds, and the read then takes as long as the next hop needs. A silence therefore explains a wait of up to four times its length, but no more, or
  any hiccup would hide a source that is slow for seconds.
- The worst stall never ends, because a collective's timeout kills the job. Waits are therefore reported while they last. No fetch has finished then, so any node's old source read serves as the explanation.
- A read that times out within a second leaves neither a finished fetch nor an old source read, and was listed as `transfer`. Each node now records the hop for which a cancelled demand fetch waited, and the
  metadata node follows those records from the waiting host. That alone named the owner, whose fetch outlives the read, so complete fetches of 100 ms from a regional node, the source or flash count too.
  Reporting every cancelled source read was rejected on paper: hedges and prefetches are cancelled too, and any node's report would explain all hosts' waits.

## Bounds

A process sends at most 48 events in 3 s, and none without a delay of 20 ms. A node merges its ranks' waits. The metadata node merges all hosts' overlapping waits, since a barrier makes them one stall,
so a job's record grows with its stalls and not with its hosts.

## What it does not show

The step of a late read, which the loader would have to pass through every interface; the time identifies it. Whether a loader's queue hid the wait. Steps that a restart repeats, because the service does not learn when a job failed.
