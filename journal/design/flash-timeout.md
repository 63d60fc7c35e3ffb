# The flash timeout

## Problem

A flash read failed after 250 ms, counted from its arrival in the queue. A node admits peers' flash hits up to a quarter
of its memory, so more memory meant a longer queue, and a healthy device was bypassed.

The reproduction has four hosts that read 1 GiB, in 16 streams, from a restarted regional node with 8 threads and
`flash_bandwidth = "200MiB/s"`. All of it is on flash. The machine was busy, so compare counts.

| Regional node | Flash timeouts | Source requests: regional, hosts | MiB from flash |
|---|--:|--:|--:|
| Before, 1 GiB of memory, on the shared disk | 320 to 343 | 940 to 973, 0 | 58 to 91 |
| Timeout by progress, on the shared disk | 176 to 232 | 451 to 785, 243 to 797 | 134 to 183 |
| The same, on tmpfs | 0 | 0, 976 to 989 | 539 to 546 |
| **And progress reported to requesters**, on tmpfs | 0 | 0, 0 | 1,023 |

With 32 MiB of memory, the old code had no timeout. The shared disk was saturated by compilers. Its remaining timeouts
were probably real pauses, since they vanished on tmpfs, but that was not confirmed with a trace.

## Design

The first guess was that one fix would do. With it, the cliff only moved one hop: a fetch from flash reported no progress
at all, so requesters took the node for stuck and read the source themselves. It now reports the device's last completion.

| Timeout rule | Drawback |
|---|---|
| From submission to the device | 8 shards keep 96 MiB in flight, which is 480 ms at 200 MiB/s: the queue is in the device |
| From the shard's last completion | A FIFO device can serve each shard's 12 reads in a batch, with long gaps between batches |
| From the node's last completion | One hung read waits for as long as others complete |
| **The same, and 2 s for one read in the device** | A device below about 48 MiB/s is still bypassed under full load |

The first three were rejected by this arithmetic, not built. Beyond 8 shards the reads in flight are divided, so the 2 s
do not shrink with the thread count. A hung device is still detected in 250 ms.
