# Tuning nginx and libtorrent

A comparison is worth something only if the other systems are tuned, so their main parameters were
swept. All figures here are single runs. The first sweeps ran at a load average of 60 to 160, the
second on a 32-core machine that ran nothing else.

## nginx, first sweep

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
then used the source's p99 latency (40 ms here), or a quarter of the prefetch time if that is longer.
The price is that one timeout does not fit all loads:

- With 25 or 50 ms, the warm-up, which saturates the regional link, did not finish in minutes. It
  now uses a second listener without timeouts.
- In `whole_shards`, reads hung with timeouts of 500 and 2,000 ms. The likely cause is a slice that
  times out midway and leaves a short reply on an open connection; a 100 ms keep-alive timeout on
  the proxy ended the hangs. At 8 hosts the stall is then 16%, against 50% with the default timeout.
- With 1,000 and 250 ms, full-size `training_job` and `cyclic_scan` did not finish within 280 s,
  set-up included, in three attempts on one shared disk. Whether the timeouts or the disk caused
  that was not isolated. Timeouts are now off where prefetch outlasts every fault.

## nginx, second sweep

The first configuration stalled 78% of `cyclic_scan`, twice as much as no cache at all, and 32% of
`training_job`. No expert would accept that, so it was examined again at 16 hosts, with up to nine
runs at a time and 27 to 71% of the cores busy.

**The 78% was not reproduced.** The same configuration stalls 36.8%, which equals `direct`. The guess
that the disk limited it was wrong: the stall is the same on ext4 and on tmpfs. That leaves the
overloaded machine as the likely cause. The remaining 37% is LRU, which has no hits in a cyclic scan.

**Static admission** removes that. nginx has no other eviction policy, but an operator who knows the
dataset's size can assign each slice by hash (`split_clients`) to the host ring, the regional cache
or the source, in shares that fit the capacities. Almost nothing is then evicted, the two tiers hold
different data, and a peer timeout no longer fires because the source is slow.

| Stall; source MiB | `cyclic_scan` | `training_job` | `whole_shards` |
|---|---|---|---|
| LRU, 4 MiB slices | 36.8%; 24,504 | 16.1%; 6,556 | 9.7%; 32,180 |
| Static admission alone, headroom 1.5 | 3.7%; 15,768 | 0.21%; 5,228 | 1.6%; 29,224 |
| With the slice size below, headroom 1 | 0.84%; 14,415 | 0.06%; 4,992 | 0.46%; 30,120 |

A cache whose share exceeds its capacity by chance thrashes again, so the shares leave headroom,
counted in standard deviations of a cache's slice count. Smaller slices need less of it, and spread
the misses more evenly over the steps, but nginx fetches them one at a time.

| Scenario | Slice size and headroom: stall |
|---|---|
| `cyclic_scan` | 1 MiB with 0.5, 1, 1.5, 2.5: 0.87%, **0.84%**, 1.2%, 2.3%. 512 KiB with 1, 2: 1.1%, 1.6% |
| `training_job` | 4 MiB with 0.5, 1, 1.5: 1.0%, 0.57%, 0.21%. 2 MiB with 1: **0.06%**. 1 MiB with 1.5: 1.2% |
| `whole_shards` | 8 MiB with 1: **0.46%**. 4 MiB with 1, 1.5, 2.5: 3.1%, 1.6%, 2.5%. 2 MiB with 1: 7.0% |

The harness uses a headroom of 1 and a quarter of the read size, between 1 and 8 MiB. The 3.1% and 7.0%
ran while the machine was busiest, so that row ranks its settings only roughly. The same holds for its
peer timeouts with 4 MiB slices: 14% at 200 ms, 0.94% at 350, 1.6 to 3.1% at 500 and 4.6% at 750.

This closes most of the gap to Tidepool on steady scans. The difference that remains is that the
shares must be recomputed whenever the datasets or the capacities change.

**Peer timeout**, on full-size `slow_peer`. The harness now uses 25 ms for a warm dataset.

| Timeout | Read p99.9 | Stall | Worst step |
|---|---|---|---|
| 15 ms | 57 ms | 7.8% | 77 ms |
| 25 ms | **53 ms** | **6.9%** | 116 ms |
| 40 ms (median of three, from an earlier measurement) | 70 ms | 7.9% | 142 ms |

**Slice size for restores**, on full-size `restart_herd`: 57.5 s with 64 KiB, 47.5 s with 128 KiB, 50.5 s
with 256 KiB (median of three) and 82.4 s with 1 MiB. The 128 KiB run came after the repeated
measurements and was not tried on `training_job`, so the harness still uses 256 KiB.

## nginx on fast links

The rules above were fitted to links of 25 to 200 MiB/s, and took 50 s for `fast_restore`. This sweep
used 2 GiB datasets on loopback (24 steps for `fast_shards`). Each figure is one run on a busy machine,
at a load average of 45 to 78 on 32 cores, so differences below about 30% are noise: one setting took
5.8 and 8.8 s. Raw TCP took 1.2 s for the restore and 1.3 s for the shards.

**Restore**, without TLS. The old setting (one worker, 256 KiB) took 12.9 s. With four workers:

| Slice | 1 MiB | 4 MiB | 8 MiB | 16 MiB |
|---|---|---|---|---|
| No lock timeout | 5.8 s | 3.9 s | 3.4 s | 3.0 s |
| `proxy_cache_lock_timeout` 100 ms | 5.2 s | 2.9 s | **2.5 s** | 2.6 s |

A request for a slice that another is filling polls only every 500 ms. A shorter lock timeout makes it
look earlier, but sends it to the source if the fill has not ended. With 8 MiB slices, 30 ms read the
checkpoint 1.9 times (2.3 s), and 100 and 200 ms once (2.5 s). With TLS, 100 ms read it 1.6 times (6.1 s)
and 250 ms 1.08 times (5.4 s); 4 MiB slices took 4.8 s, within the noise. The harness uses half the
smallest read, at most 8 MiB, and twice the source's p99 latency.

**Peer hits:**

| Workers in each instance | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Without TLS | 4.4 s | 3.9 s | 2.9 s | **2.6 s** |
| With TLS | 8.7 s | 6.5 s | 5.8 s | **5.3 s** |

No gain came from proxy buffers of 64 KiB or 1 MiB, 64 MiB slices, a cache on tmpfs, or an
`ssl_buffer_size` of 256 KiB. nginx costs 1.8 to 1.9 CPU s/GiB without TLS and 3.4 to 3.8 with it,
whatever the worker count. Kernel TLS would restore `sendfile`, but this kernel lacks it. The new rules
apply only where a host has two or more cores and links of at least 1,000 MiB/s.

## libtorrent

24 hosts, 256 MiB, link floor 10.2 s, 1 MiB pieces, unlimited unchoke slots, TCP only:

| Piece order | 3 neighbors | 10 neighbors |
|---|---|---|
| Sequential | 15.6 s | 13.5 s |
| Rarest first | **12.0 s** | 13.1 s |

The best setting reaches 1.17 times the floor here, but 1.65 times at 128 hosts, so the second sweep
used the full-size `restart_herd` (floor 20.5 s), with rarest first:

| Piece size | 2 neighbors | 3 neighbors | 6 neighbors |
|---|---|---|---|
| 1 MiB | 37.0 s | 33.9 s | 34.4 s |
| 256 KiB | | **33.1 s** | 35.3 s |

No setting matters much. The harness uses the best one. libtorrent takes over 9 CPU seconds per GiB
and keeps more than half of the 32 cores busy, so it may do better with a machine for each host.

## Noise in the harness

The first reader issued reads on the thread that timed the step, and `training_job` showed a median
step stall of 24 ms on a loaded machine although its batches were prefetched. The step thread now
only sleeps and takes timestamps, at real-time priority where that is permitted, and a loader thread
calls the system. On an idle machine the median is 0.4 to 2.4 ms; the two changes were not measured
apart from the change in load.

## Where a competitor has the advantage

nginx is tuned from the
scenario's sizes and faults, serves flash from the page cache, and briefly exceeds its capacity; its
`tier_mib` follows each read's first slice. A libtorrent peer may keep the whole checkpoint, and its seed
has no `regional.latency_ms`.
