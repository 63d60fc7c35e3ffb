# A grid of connected neighbors

**Problem.** Among 1,000 hosts, nearly every small read is a host's first contact with the chunk's owner. It
pays for a TCP and a TLS handshake, and on the [test network](../measurements/separate-machines.md) for a new tunnel, which
delays some first packets by 250 ms. At 059ee5d, `cluster/slow_peer` on 903 hosts had a median read of 91 ms
and stalled 17.1%. Raw TCP had 7 ms and 5.1%.

## Design

A connection to every host would cost each node 1,000 handshakes. Instead, the hosts form a grid whose rows
are the router's groups. A host connects to its row and its column, about 2 * sqrt(N) hosts, one of which
is a neighbor of any other host.

- A node opens these connections 25 ms apart, and only after 300 ms without a fetch, so that the handshakes
  run in the pauses of a job. TCP keepalives then keep the paths open.
- A fetch of up to 256 KiB whose owner is not connected goes through a connected neighbor first. A larger
  one tries the owner first, because forwarding it costs more than a first contact.
- A node that starts more small fetches in 10 s than there are hosts asks the owners first. Those
  connections will be reused.
- Up to 256 hosts form one row, and nothing is forwarded.

## Results

These are single runs of `cluster/slow_peer` on one-core machines, with TLS for the grid. It has no prefetch,
so each step waits for the slowest of all its reads. The rows ran on different machines.

| Hosts | Code | Stall | Raw TCP | Median read | Hedged bytes | Received / read |
|--:|---|--:|--:|--:|--:|--:|
| 257 | No grid (87b9178) | 12.5% | 5.1% | | | |
| 269 | The grid | 10.5% | 4.85% | 29 ms | 5.0% | 1.95 |
| 903 | No grid (059ee5d) | 17.1% | 5.1% | 91 ms | 9.4% | |
| 903 | The grid and the two changes below (0a75897) | 13.3% | 4.96% | 32 ms | 8.2% | 2.15 |

On 269 hosts, 2% of the reads took over 180 ms, which was about the share that regional nodes and the source
served, on first contacts. Regional nodes therefore became neighbors too, and a node now tells an owner about
a read that ended before their connection opened, so that a warm-up leaves no chunk uncached.

**That did not remove the tail.** On 903 hosts, 3% of the reads took over 176 ms, and 2.8% of the bytes came from
regional nodes or the source. 95% of the reads took under 90 ms, but a step has 3,612 reads, and the steps stalled
for 259 to 495 ms. Raw TCP stalled for about 290 ms in three steps, and for at most 38 ms in the other six.
The slowest host was a different one in each step. That of the worst step had skipped three hosts for lack of
progress, none of them the paused one. Why is not isolated, and the gain of the two changes was not measured apart.

The targets, raw TCP's stall plus 2 points and 5% of hedged bytes, are missed. The grid cut the median read to
a third, and it doubles the bytes that small reads move.

The other scenarios of these two campaigns are in [separate-machines.md](../measurements/separate-machines.md#64-and-300-machines-with-tls).

## Does it win by itself?

The grid was suspected of feeding an overload with handshakes, so a build with a switch ran beside it on 52 one-core hosts, alternately.

| Build | `slow_peer`: stall | Median read | `herd`, s | Handshakes in `herd` | CPU s/GiB |
|---|--:|--:|--:|--:|--:|
| No grid | 4.1% | 30 ms | 8.2, 7.4, 5.6 | 365 to 437 | 3.4 to 3.8 |
| The grid, started by any fetch | 2.3% | 18 ms | 6.0, 7.7, 6.0 | 1,094 to 1,626 | 3.8 to 3.9 |
| **Kept:** started by a fetch of data from an owner (later runs) | 2.4% | 18 ms | 6.5, 5.9, 6.0 | 371 to 389 | 3.5 to 3.7 |

It wins for small reads, in single runs. In a herd the times are too noisy to tell, but hosts that had finished sent their handshakes to
the slowest ones. A restore through trees now starts none, and a node opens none while it has a fetch running. At this size nothing is
forwarded, so only the early connections were measured.

## What forwarding costs

The guess was that first contacts made the tail of `slow_peer`, since its p99.9 of 177 ms is the default hedge delay plus one read. Nodes therefore logged
whether each stalled hop was connected. These are single runs on the same 288 machines. With 250 hosts there is no grid, and nothing is forwarded.

| Hosts | Fault | Stall | Median step's stall | Median read | p99.9 | Handshakes |
|---|---|--:|--:|--:|--:|--:|
| 257, forwarded | A paused peer | 3.5% | 79 ms | 26 ms | 97 ms | 842 |
| 257, forwarded | None | 3.6% | 73 ms | 23 ms | 87 ms | 755 |
| 250, direct | None | 2.5% | 41 ms | 13 ms | 153 ms | 50,062 |
| 257, raw TCP | None | 2.3% | 31 ms | 6 ms | 48 ms | |

The guess was wrong here: without a fault, 5 of 232 stalled requests to owners and neighbors were first contacts. The pause costs nothing either. Of the 42 ms by which a step
exceeds raw TCP's, the second hop through a one-core machine is 32. Direct reads pay instead with handshakes that grow with the square of the hosts, and with 261 ms
in the step after the first, so forwarding stays. The 8.2% stall of an earlier set of 288 machines did not recur, so this does not show that forwarding explains all of
that run, or of the 9.6% on 903 hosts.
