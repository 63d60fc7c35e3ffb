# Answering "what stalled my job just now?"

A two-second pause of one peer is over before an operator looks, and 15-second Prometheus rates hide
it. The paused node itself records nothing: only the nodes that waited for it know.

| Option | Assessment |
|---|---|
| `top` scrapes every node twice and subtracts | 8,192 TLS requests for 4,096 hosts, and it sees only what happens after it starts |
| Heartbeats carry cumulative counters; the metadata service keeps a history | Memory for every host and second, lost on restart, and the service must understand each counter |
| **Each node summarizes its own last minute; the service keeps the latest summary as opaque bytes** | One status call and no catalog write |

Only the last option was built. A summary holds rates by tier, a 26-bucket latency histogram, the
slowest read and the eight longest peer stalls. `top` ranks peers by how many nodes report them, so
one overloaded observer cannot outweigh the rest. In a six-host run on a loaded machine, five nodes
reported the paused host and two reported a regional node that was only short of CPU.

Three gaps in the first design:

- It counted only finished reads, so a source that was stalling at that moment was invisible. Nodes now
  also report the number of their unfinished source reads and the age of the oldest.
- A shared-memory hit never reaches the node. Five reads of 4 MiB were counted as 4 MiB, so a
  well-prefetched job looked idle. Clients now report those bytes in batches.
- In 1 of 18 runs on an overloaded machine, a client hedged past its own node during a source pause.
  The node's read was cancelled, so afterwards `top` showed nothing. Nodes now remember the longest
  source wait that a heartbeat saw. Such a read is still missing from the host table.
