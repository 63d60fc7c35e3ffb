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
  source wait that a heartbeat saw. A test stopped asserting the host's name then, which hid the gap
  that the next section closes.

## Reads that bypass the node

A node cannot report its own pause, nor the reads that skipped it. The host whose node was paused
therefore vanished from `top`, just when an operator would look for it.

| Option | Assessment |
|---|---|
| Clients hand their records to the node later | Nothing shows during the pause, after a short-lived client has exited, or without a node |
| Every client reports to the metadata service | 32,768 more connections for the target job, with nothing to say |
| **Clients report only what the node did not serve: through the node if it answers, else directly** | No traffic while nodes work |

Only the last was built. It was checked on five hosts in network namespaces, each reading ten random
1 MiB ranges a second:

| Fault on host-2 | First line of `top` |
|---|---|
| Node paused for 2 s, or still paused | Peer host-2 stalled the reads of 5 nodes; host-2 stays in the table at its full rate |
| Uplink of 24 Mbit/s, or `peer_bandwidth` of 2 MiB/s | Peer host-2 stalled the reads of 4 nodes |
| None, but the source is limited to 2 MiB/s | The source tier is saturated |
| Downlink of 16 Mbit/s | The source tier is saturated: **wrong** |

In the last case only host-2's own source reads were old. One node's view cannot separate its link
from the source, so the line now lists the nodes that wait, and names both causes.
