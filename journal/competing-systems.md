# Tuning nginx and libtorrent

A comparison is worth something only if the other systems are tuned, so their main parameters were
swept on scaled-down scenarios. These are single runs at a load average of 60 to 160.

## nginx

conda-forge's nginx has no slice module, so the harness uses Debian's 1.22.

**Slice size for restores** (32 hosts, 128 MiB, link floor 5.1 s). The first guess, a slice as large
as the 4 MiB read, was the worst. The harness uses 256 KiB.

| Slice | 64 KiB | 256 KiB | 1 MiB | 4 MiB |
|---|---|---|---|---|
| Slowest host | 12.3 s | 10.8 s | 12.4 s | 22.3 s |

**Peer timeout** (`slow_peer`, 32 hosts, 30 steps):

| Timeout | 25 ms | 50 ms | 100 ms | 60 s (nginx's default) |
|---|---|---|---|---|
| Read p99.9 | 94 ms | 102 ms | 140 ms | 1,830 ms |

Tidepool would beat the default by more than ten times; it only equals the tuned nginx. The harness
uses the source's p99 latency (40 ms here), or a quarter of the prefetch time if that is longer.
The price is that one timeout does not fit all loads:

- With 25 or 50 ms, the warm-up, which saturates the regional link, did not finish in minutes. It
  now uses a second listener without timeouts.
- In `whole_shards`, reads hung with timeouts of 500 and 2,000 ms. The likely cause is a slice that
  times out midway and leaves a short reply on an open connection; a 100 ms keep-alive timeout on
  the proxy ended the hangs. At 8 hosts the stall is then 16%, against 50% with the default timeout.
- With 1,000 and 250 ms, full-size `training_job` and `cyclic_scan` did not finish within 280 s,
  set-up included, in three attempts on one shared disk. Whether the timeouts or the disk caused
  that was not isolated. Timeouts are now off where prefetch outlasts every fault. The fault-free
  `slow_peer` figures predate that rule and used 40 ms.

## libtorrent

24 hosts, 256 MiB, link floor 10.2 s, 1 MiB pieces, unlimited unchoke slots, TCP only:

| Piece order | 3 neighbors | 10 neighbors |
|---|---|---|
| Sequential | 15.6 s | 13.5 s |
| Rarest first | **12.0 s** | 13.1 s |

The best setting reaches 1.17 times the floor here and 1.69 times at 128 hosts. It was not swept
again at that size, where libtorrent's 8.7 CPU seconds per GiB occupy half of the machine's cores.

## Noise in the harness

The first reader issued reads on the thread that timed the step, and `training_job` showed a median
step stall of 24 ms on a loaded machine although its batches were prefetched. The step thread now
only sleeps and takes timestamps, at real-time priority where that is permitted, and a loader thread
calls the system. On an idle machine the median is 0.4 to 2.4 ms; the two changes were not measured
apart from the change in load.
