# Measurements before the read engine's redesign

These figures were the manual's until the read engine was split into modules and placed stripes. They come from many
commits, up to 059ee5d, mostly without TLS. [docs/performance.md](../../docs/performance.md) has the current ones. The
manual now gives each figure once, from one commit, because figures of different commits and machines
could not be compared with each other.

Every figure is the median of at least three runs, with the worst run in parentheses, unless its
section says otherwise. Verification is always on. [benchmarks.md](../../docs/benchmarks.md) describes the
harness and the scenario format.

Unless a section names other hardware, the machine is one virtual machine with 32 x86-64 cores,
125 GiB of memory and a virtual ext4 disk, running Linux 7.3. The *quiet machine* is a 32-core AMD EPYC
virtual machine with Linux 6.18 that runs nothing else. Unlike the first, its type lacks AVX-512.

## Scenarios

`./dev bench bench/scenarios/NAME.toml --system SYSTEM`, at full size, in network namespaces, on 32-core
AMD EPYC virtual machines with Linux 6.18 that ran nothing else. No run had a failed read or a wrong
byte. Each of two series alternates its systems on one machine, so compare within a series:

- **A:** Tidepool at commit 1a7ab68 and the other systems.
- **B:** Tidepool at commit 93216bf, the [baseline](baseline.md) commit 01695ee, and nginx on
  `slow_peer`, on CPU family 25.

Results vary between machines of this type. On another, the same baseline commit stalled 2.57% of
`whole_shards` and 1.37% of `cyclic_scan`, and took 1.39 × the bound to the first step of `training_job`.

`training_job`, `whole_shards` and `cyclic_scan` ran side by side, with at most 70% of the cores busy on
average (41% in B). In B their files were in `/dev/shm` (`--scratch-directory`).
In A, Tidepool's three shared one disk (14 to 27% I/O wait)
and ran beside those of `direct`, which is the likely cause of its worst runs; nginx reads from the page
cache. The herd and `slow_peer` ran alone, except that `direct`, which the source bounds, always ran beside
other runs. Its herd needs `--override timeout_s=700`.

nginx is [tuned for each scenario](../design/competing-systems.md), and Tidepool uses its defaults. In the
three scans nginx admits only a fixed subset of the data, computed from the dataset's size. With plain LRU it
stalls 16% of `training_job`, 10% of `whole_shards` and 37% of `cyclic_scan` (single runs on 16 hosts).

| Scenario | System | Series | Stall % | First step s | Worst step ms | Read p99.9 ms | Source MiB | CPU s/GiB |
|---|---|---|---|---|---|---|---|---|
| `training_job` | **Tidepool** | B | 0.06 (0.08) | 10.1 (10.4) | 8 (10) | 2,870 (3,050) | 15,898 (15,900) | 5.2 (5.2) |
| | baseline | B | 0.07 (0.07) | 10.5 (10.8) | 5 (6) | 2,890 (3,220) | 15,596 (15,714) | 5.3 (5.6) |
| | Tidepool | A | 0.07 (0.07) | 11.5 (13.2) | 6 (14) | 3,210 (4,020) | 16,191 (16,439) | 5.4 (5.9) |
| | nginx | A | 0.07 (0.07) | 23.1 (23.3) | 3 (4) | 3,860 (4,290) | 16,882 (16,892) | 5.5 (5.6) |
| | direct | A | 32.3 (32.3) | 199 (200) | 1,714 (1,719) | 27,300 (27,400) | 65,536 (65,536) | 1.5 (1.5) |
| `restart_herd` | **Tidepool** | B | | 22.8 (23.0) | | 2,340 (3,160) | 512 (513) | 4.4 (4.4) |
| | baseline | B | | 22.3 (22.4) | | 2,270 (2,330) | 512 (514) | 4.0 (4.2) |
| | Tidepool | A | | 22.4 (23.3) | | 2,120 (2,140) | 512 (514) | 4.3 (4.5) |
| | libtorrent | A | | 35.7 (37.8) | | 29,200 (30,700) | 512 (512) | 9.5 (9.6) |
| | nginx | A | | 50.5 (50.9) | | 12,700 (12,900) | 512 (512) | 7.0 (7.3) |
| | direct | A | | 656 (656) | | 41,100 (41,400) | 65,536 (65,536) | 2.3 (2.3) |
| `whole_shards` | **Tidepool** | B | 0.02 (0.18) | 3.3 (3.4) | 3 (112) | 3,270 (3,320) | 56,752 (56,764) | 4.6 (4.7) |
| | baseline | B | 0.02 (0.05) | 3.3 (3.3) | 2 (4) | 3,260 (3,300) | 56,833 (56,948) | 4.6 (4.9) |
| | Tidepool | A | 0.18 (1.94) | 3.5 (4.9) | 83 (1,010) | 2,840 (3,450) | 56,599 (56,616) | 4.8 (5.0) |
| | nginx | A | 0.87 (1.65) | 3.3 (3.4) | 450 (458) | 3,260 (3,330) | 59,904 (60,056) | 3.1 (3.1) |
| | direct | A | 22.5 (23.3) | 4.6 (4.7) | 2,499 (2,873) | 4,880 (5,600) | 81,920 (81,920) | 1.1 (1.2) |
| `cyclic_scan` | **Tidepool** | B | 0.18 (0.52) | 1.1 (1.1) | 3 (229) | 1,020 (1,160) | 26,744 (26,934) | 4.6 (4.7) |
| | baseline | B | 0.15 (0.39) | 1.1 (1.2) | 5 (6) | 1,070 (1,160) | 27,024 (27,056) | 5.0 (5.2) |
| | Tidepool | A | 0.94 (2.73) | 1.0 (1.4) | 575 (1,365) | 1,390 (2,390) | 26,884 (27,259) | 4.8 (5.1) |
| | nginx | A | 0.69 (1.57) | 1.4 (1.4) | 116 (130) | 1,260 (1,260) | 29,376 (29,808) | 4.3 (4.4) |
| | direct | A | 37.2 (37.5) | 2.0 (2.0) | 658 (1,012) | 1,990 (2,250) | 49,152 (49,152) | 1.3 (1.4) |

`slow_peer` has no prefetch, so every read's latency counts. Raw TCP is the floor on this machine. Rows are
from series B unless noted: ¹ marks a single run of commit 87b9178, and ² runs of commit ba05239 on another machine.

| `slow_peer` | Stall % | Worst step ms | Read p50 ms | p99 ms | p99.9 ms | Hedged bytes % | CPU s/GiB |
|---|---|---|---|---|---|---|---|
| **Tidepool** | 8.9 (9.1) | 148 (151) | 16 (17) | 45 (46) | 66 (69) | 1.02 (1.19) | 12.8 (13.1) |
| baseline | 10.0 (11.1) | 153 (161) | 16 (17) | 49 (51) | 72 (85) | 0.89 (0.95) | 13.5 (14.7) |
| nginx, 25 ms peer timeout | 6.9 (7.8) | 106 (110) | 16 (17) | 25 (33) | 51 (54) | | 11.2 (12.3) |
| direct, series A | 55.5 (55.5) | 679 (719) | 310 (310) | 624 (624) | 631 (632) | | 4.2 (4.2) |
| Tidepool, `--set read.hedging=none` ¹, beside `whole_shards` | 17.1 | 360 | 18 | 57 | 328 | 0 | 13.2 |
| Tidepool, `--set read.hedging=percentile` ¹ | 9.5 | 121 | 19 | 48 | 67 | 13.2 | 14.7 |
| Tidepool, `--override jobs.0.prefetch_steps=2` ¹ | 0.37 | 5 | 17 | 78 | 103 | 1.1 | 12.1 |
| `--override 'faults=[]'`: **Tidepool** | 9.0 (9.3) | 94 (121) | 16 (17) | 46 (48) | 70 (72) | 0.75 (0.88) | 12.8 (13.2) |
| The same: nginx ² | 4.5 (5.5) | 32 (46) | 15 (17) | 23 (35) | 26 (42) | | 10.8 (12.0) |
| The same: raw TCP, two runs ² | 2.2, 2.3 | 15, 20 | 7, 7 | 12, 14 | 14, 19 | | 4.8, 5.0 |

| Scenario | Target | Result |
|---|---|---|
| `training_job` | Stall ≤ 0.5% | 0.06% |
| | Stall a tenth of the others' | **Missed:** the tuned nginx stalls 0.07% in series A. Met against `direct` |
| | First step ≤ 1.3 × bound | 1.16 × (baseline 1.21 ×) |
| `restart_herd` | ≤ 1.25 × the link floor; source ≤ 1.02 × | 1.11 ×; 1.00 × |
| | 2 × faster than the others, or within 1.1 × the floor | **Missed:** 1.11 × the floor (runs of 1.08, 1.11 and 1.12; baseline 1.09). In series A, 1.6 × faster than libtorrent and 2.3 × than nginx (2.1 × in one run with 128 KiB slices) |
| | ≤ 20% longer from `--hosts 16` to 256 | 22.3 s and 24.5 s, in single runs of commit a784783 beside a fault test |
| `slow_peer` | p99.9 ≤ 100 ms; worst step ≤ 100 ms above the fault-free one; hedges ≤ 2% | 66 ms; 55 ms; 1.0% |
| | No added stall with two steps of prefetch | The worst step stalls for 5 ms ¹ |
| | p99.9 a tenth of nginx's, and half of it without faults | **Missed:** 1.3 ×, and 2.7 × the fault-free nginx ². Both targets are below raw TCP's p99.9. Most of Tidepool's tail is present without faults |
| `whole_shards` | Stall ≤ 1%; worst read ≤ 1.25 × the fault-free one | 0.02%; 3,330 ms against 3,260 ms ¹ |
| `all_peers_slow`, `saturated_source` | Hedges ≤ 5%; throughput ≥ 95% of that without hedging | 0.5% and 0%; 108% and 99% (series A, side by side) |
| `cyclic_scan` | Source ≤ 1.12 × bound; stall ≤ 1% | 1.09 ×; 0.18% |
| `small_reads`, two runs ² | Source requests ≤ 1.1 × and bytes ≤ 2.1 × those of `direct` | 1.02 ×; 1.96 × |
| | Latency one round trip per hop above `direct` | **Missed:** median 23 ms against 15; p99 98 and 112 ms against 48 and 54 |

In series B, Tidepool is worse than the baseline in these figures, and the causes are not isolated:

- `restart_herd` takes 2% longer and 11% more CPU time. The ranges of the runs overlap.
- The median read of `cyclic_scan` takes 53 (59) ms against 12.5 (17). Prefetch hides that latency.
- One run had a step stall of 229 ms in `cyclic_scan` and of 112 ms in `whole_shards`. In that round the
  virtual CPUs waited 245 s for the host in total, against 6 to 113 s in the other rounds.
- `training_job` reads 2% more from the source, and its worst step stalls 3 ms longer.
- `slow_peer` hedges 1.02% of its bytes against 0.89%.

The other scenarios are under [Restart herd](#restart-herd) and [Eviction](#eviction).

## Restart herd

`./dev bench bench/scenarios/NAME.toml`: 128 hosts with real processes, on the quiet machine. Cells list every run.

| Scenario | Commit | Time / floor (target 1.5) | Source bytes / checkpoint (target 1.1) |
|---|---|---|---|
| `herd_sliced` | 128f3df | 1.39, 1.40, 1.39 | 1.004, 1.003, 1.004 |
| `herd_uneven_hosts` | 6acd76d | 1.13, 1.17, 1.16 | 1.014, 1.038, 1.014 |
| `herd_paused_peers` | 128f3df | 1.17, 1.17, 1.22 | 1.015, 1.008, 1.044 |
| `herd_killed_peers` | 128f3df | 1.25, 1.21, 1.22 | 1.001, 1.002, 1.004 |
| `herd_unequal_ranges` | 128f3df | 1.13, 1.12, 1.09 | 1.015, 1.005, 1.010 |

Cross-rack bytes are **simulated**, in single runs of `./dev exec simulate_reads herd --racks 4 --slices S
--data-mib 128S --source-mib-s 100S`, with and without `--no-rack-labels`. The 128 hosts are assigned to racks
at random, and each reads 128 MiB. The minimum is one copy for each rack that lacks the chunk's owner.

| Slices | Bytes between hosts that cross racks, with labels | Without | Minimum | Time / floor, with and without |
|--:|--:|--:|--:|--:|
| 1 | 6.2% | 75.5% | 2.4% | 1.18, 1.13 |
| 4 | 25.2% | 76.2% | 9.4% | 1.43, 1.30 |
| 16 | 59.4% | 75.5% | About 34% | 1.41, 1.48 |
| 1, with `relay = "redirect"` | 10.8% | Not run | 2.4% | 1.67 with |

## Relay and hedging

**Simulated** figures come from real engines and caches in virtual time, with link rates but without
CPU time or TCP congestion control. Each is the median (worst) of seeds 1 to 3.

`./dev exec simulate_reads herd --data-mib 128 --read 'relay = "MODE"'` restores 128 MiB on 128 hosts
with 25 MiB/s links. The real column is one run of `restart_herd` with `--override
datasets.0.parts.0.total_mib=128 --set read.relay=MODE`. The 300 ms start spread adds 0.06 to each ratio.

| `relay` | Time / link floor, simulated | Real | Source bytes / checkpoint, real |
|---|--:|--:|--:|
| `tree` (default) | 1.13 (1.14) | 1.20 | 1.00 |
| `radix` | 1.21 (1.22) | 1.27 | 1.02 |
| `redirect` | 1.66 (1.79) | 1.67 | 1.03 |
| `none` | 4.02 (4.06) | 4.01 | 6.47 |

Without relays, the owners' links saturate and their readers fall back to the source.

`./dev exec simulate_reads pause --read 'hedging = "MODE"'` runs 20 steps of four 128 KiB reads on 128
hosts, and pauses one node twice for 2 s. The timer exceeds the 5% budget by spending the starting
reserve.

| `hedging` | p99.9 (ms) | Worst read (ms) | Hedged bytes |
|---|--:|--:|--:|
| `progress` (default) | 47 (48) | 71 (84) | 0.6% (0.6%) |
| `percentile` | 31 (39) | 79 (92) | 22% (22%) |
| `none` | 308 (312) | 328 (333) | 0 |

## Peer transfers

`./dev exec peer_hit --benchmark_repetitions=3 --benchmark_enable_random_interleaving` reads 1 MiB
chunks from one node's memory over loopback. Each stream has a node thread, a reader thread and a
connection. The TLS cases need `TIDEPOOL_CREDENTIALS` to name a directory made by `tidepool init`.
Raw TCP sends as much memory between blocking threads. Rates are in GiB/s, on the quiet machine.

| Streams | Raw TCP | Peer hits | Ratio (target 85%) | With TLS | Ratio (target 60%) |
|--:|--:|--:|--:|--:|--:|
| 1 | 2.24 (1.91) | 3.80 (3.31) | 170% | 1.34 (1.30) | 60% |
| 2 | 5.12 (4.85) | 6.23 (4.76) | 122% | 2.88 (2.80) | **56%** |
| 4 | 7.65 (7.33) | 9.92 (7.97) | 130% | 4.68 (3.47) | 61% |
| 8 | 15.73 (15.69) | 13.87 (13.70) | 88% | 7.11 (6.72) | **45%** |

Ratios in bold miss their target. The reader verifies each block and copies it once more than raw TCP does,
and TLS adds the cipher and two copies on each side. With AVX-512, TLS reaches 80% or more up to four streams, and
55% with eight on a busy machine.

`./dev bench bench/scenarios/peer_hits.toml --system tidepool,nginx --repeat 3`, on the 10 cores, takes
2.28 (2.48) CPU seconds per GiB with Tidepool and 2.42 (2.59) with nginx, through the same hops. The
target of half of nginx's is **missed**. Nodes take 1.49, clients 0.55 and the metadata tier 0.25. The
kernel's TCP work and the client's copy and checksum alone
[take half of nginx's figure](../design/io-model.md#sockets-readiness-not-completion).

## Eviction

`./dev bench bench/scenarios/NAME.toml --seed 301` (and up) `--scratch-directory /dev/shm/DIRECTORY`, at full
size unless a row gives a host count. The other policies were selected with `--set cache.eviction_policy=`.
Other work kept the load average at 50 to 250. Cells without parentheses list every run. No read failed or was wrong.

| Scenario | Policy | Source bytes ÷ bound (target 1.12) | Stall (target 1%) |
|---|---|--:|--:|
| `cyclic_reshuffled` | Rate-ranked | 1.083, 1.093, 1.128 †, 1.097 | 0.25%, 0.29%, 20% †, **1.6%** |
| The same on 6 hosts, one run | S3-FIFO | 1.448 | 15% |
| | LRU | 1.913 | 34% |
| `cyclic_scan` on 6 hosts, one run | S3-FIFO | 1.345 | 25% |
| | LRU, which has no hits | 2.000 | 37% |
| `dataset_switch`; stall from the second epoch | Rate-ranked | 1.050, 1.047, 1.067 † | 0.8%, 0.1%, 27% † |

† The machine ran out of memory during this run and stopped all processes for 23 s. The bound assumes that all
memory retains data, and the excess is the memory that buffers need. Nodes that are short of CPU hold their
buffers longer: two runs of `cyclic_reshuffled` at low priority, on a machine that was also short of memory, read
1.16 and 1.29 times the bound.

| Scenario | Result | Target |
|---|---|---|
| `zipf` | 67.5% (66.9%) hits; S3-FIFO 66.6% (66.5%); LRU 66.9% (66.7%) | At least S3-FIFO's: met with each seed |
| `shared_cache`, on six otherwise idle cores | The other job takes 38.8, 38.7 and 39.1 s, against 35.3 s in one run alone: 9.9%, 9.7% and **10.8%** longer. Without pacing and deferred replies, it takes 42.9 to 45.5 s. The scan keeps its rate | 10%: met in two of three runs |
| `warm_restart`, 12 hosts and a 300 MiB checkpoint | The restore reads nothing from the source. The dataset misses 28% (29%) before the publish, 38% (38%) in the epoch after the restore, and 35% (36%) in the next | 2% of the checkpoint, and no flush: met |
| `staggered_scans` | 5,858 (5,920) MiB from the source, and the scans stall 0.1% (0.2%). With another seed, LRU reads 5,659 MiB and S3-FIFO 9,126 | None |
| `curriculum` | 9,329 (9,361) MiB from the source. With another seed, S3-FIFO reads 10,059 MiB and LRU 10,537 | None |

In `warm_restart`, the checkpoint's own size is 7.8% of the dataset. The remaining 2 to 3 points are the restore's
buffers, and last for one epoch. In `shared_cache`, the remaining delay is on the links, where the scan's chunks
arrive from the source in bursts of 1 MiB.

`./dev exec eviction_traces --seed 1` (to 3) replays traces against one cache that holds 30% of a
dataset. Each cell is the median hit percentage, then the miss percentage in the worst twentieth of
an epoch, which is what a rate-limited source sees.

| Workload | LRU | S3-FIFO | Rate-ranked |
|---|---|---|---|
| Fixed order | 0.0 / 100 | 27.0 / 100 | 29.9 / 73 |
| Reshuffled | 5.1 / 100 | 16.6 / 89 | 29.9 / 74 |
| Second epoch of a new dataset | 4.9 / 100 | 0.1 / 100 | 29.3 / 74 |
| Scan of half a dataset | 23.3 / 100 | 27.2 / 100 | 60.0 / 43 |
| Scan after three interrupted epochs | 5.1 / 100 | 16.6 / 89 | 29.8 / 74 |
| Two scans | 1.2 / 100 | 11.9 / 91 | 14.4 / 88 |
| Two orders of one dataset | 17.3 / 87 | 11.1 / 99 | 30.0 / 74 |
| Two jobs 10% of an epoch apart | 52.3 / 50 | 6.7 / 100 | 55.3 / 50 |
| Four jobs 5% of an epoch apart | 76.1 / 25 | 50.7 / 100 | 76.4 / 30 |
| Three jobs 25% of an epoch apart | 7.0 / 100 | 23.0 / 100 | 29.4 / 81 |
| Zipf 0.6 | 49.5 / 54 | 53.5 / 50 | 55.4 / 50 |
| Zipf 0.9 | 75.6 / 28 | 78.0 / 26 | 78.4 / 26 |
| Zipf 1.2 | 94.3 / 8 | 95.0 / 7 | 94.9 / 7 |
| Zipf 0.9, ranks redrawn | 74.6 / 46 | 75.4 / 46 | 74.6 / 50 |
| Scan and Zipf 0.9 | 29.9 / 74 | 38.7 / 65 | 40.8 / 68 |
| Scan with a few hot chunks | 52.9 / 50 | 58.3 / 45 | 64.0 / 42 |
| Scan and Zipf 0.9 on one dataset | 40.4 / 64 | 46.8 / 57 | 48.5 / 57 |

S3-FIFO adapts faster when all popular chunks change at once.

## Flash and node memory

`./dev exec flash_hit --benchmark_repetitions=3 --benchmark_enable_random_interleaving` reads random
ranges of a 1 GiB cache file for each shard. The roofline is io_uring on the same files, with the same
threads and queue depth. The runs used the quiet machine.

| Read size | Shards | Raw direct reads, GiB/s | Flash hits, GiB/s | Ratio (target 85%) |
|---|--:|--:|--:|--:|
| 1 MiB | 1 | 4.90 (4.65) | 4.32 (4.16) | 88% |
| 1 MiB | 2 | 4.70 (4.59) | 4.48 (4.45) | 95% |
| 16 KiB | 1 | 1.76 (1.71) | 1.30 (1.27) | **74%** |
| 16 KiB | 2 | 2.02 (1.96) | 1.63 (1.60) | **81%** |

Small hits of one shard are bound by its core, half of which runs the kernel.

`./dev exec connection_cost --benchmark_repetitions=3` opens 4,096 connections to one node. A blocked
connection has requested a chunk and does not read it. Memory excludes the kernel's socket buffers.

| For each connection | Plaintext | TLS | Target |
|---|--:|--:|--:|
| Resident KiB, idle | 7.4 (7.8) | 39.7 (39.8) | 64 |
| Resident KiB, blocked | 14.7 (15.1) | 57.6 (57.7) | 64 |
| Node CPU µs to accept it and answer a probe | 59 (60) | 919 (954) | |

A node may be resident in its `memory_size` plus 64 MiB plus 0.1% of its flash. In the scenarios
above, the largest host node used 15 to 22 MiB more than its `memory_size` of 32, 64 or 192 MiB. The
bookkeeping for 2 TiB of whole chunks on flash takes 0.05% of that size (one run, without the data).

## Local memory hits

```sh
tidepool up --hosts 1 --memory 2GiB --flash 0
local_hit --shards 8 --processes 1    # or 8
```

Random aligned reads of a 512 MiB dataset through `Version::ReadInto`, key lookup included, alternate with
`memcpy` of the same ranges. The runs had 10 reserved cores, and shared the memory bandwidth with other work.
Ratios can exceed 100% because the cache has huge pages and prefetches the next block.

| Processes | Read | Tidepool, GB/s | `memcpy`, GB/s | Ratio within a run (target 70%) |
|---|---|---|---|---|
| 1 | 16 KiB | 4.1 (4.0) | 4.2 | 119% (93%) |
| 1 | 1 MiB | 8.1 (7.3) | 8.0 | 108% (91%) |
| 1 | 64 MiB | 5.2 (4.4) | 4.9 | 102% (96%) |
| 8 | 16 KiB | 30.4 (29.8) | 33.7 | 94% (88%) |
| 8 | 1 MiB | 55.9 (53.6) | 49.3 | 113% (103%) |
| 8 | 64 MiB | 30.5 (29.2) | 29.7 | 112% (95%) |

Eight processes reach the target of 50 GB/s with 1 MiB reads; at the other sizes, `memcpy` does not either.
The p99 latency of a 16 KiB read is 6.6 µs (6.9) with one process, against a target of 10 µs. With eight it
is 9.0 µs (**11.3**), where `memcpy` alone takes 8.8 µs (11.4).

**Without AVX-512, one process misses the target.** On the quiet machine, 1 MiB reads reach 7.3 GB/s (6.9),
44% of `memcpy`'s 16.6, because the checksum runs at 12.7 GB/s. Eight processes reach 45.8 GB/s (43.1), 74% of
`memcpy`. The p99 of a 16 KiB read is 4.3 µs (4.3) with one process and 5.2 µs (6.3) with eight.

## Publishing and large manifests

The cluster is `tidepool up --hosts 1 --memory 1GiB --flash 0`, with its source on disk, at a load average of 65
to 250 from other work. Input files are in `/dev/shm`. A limited source has
`--set source.limits.write_rate=100MiB/s` and a latency of 20 ms (p99 100 ms).

| Command | Source | Result, commit included | Target |
|---|---|---|---|
| `publish_rate --files 8 --file-size 64MiB` | Limited | 94.5 MiB/s (87.5) | 90 MiB/s |
| `publish_rate --files 131072` | Limited | 93.2 MiB/s (92.3) | 90 MiB/s |
| `publish_rate`: 1 million files of 4 KiB | Unlimited | 131,000 files/s (114,000) | 50,000 files/s |

`manifest_scale publish --objects N` writes 16-byte objects from 4,096 writers, each with a contiguous key
range, or round-robin with `--interleaved`. `manifest_scale read` reads them back, here with `--memory 256MiB`.

| | 1 million objects | 10 million | 32 million, extrapolated | 10 million, interleaved | Target |
|---|---|---|---|---|---|
| Commit | 0.57 s (0.69) | 0.85 s (1.34) | 1.5 s | Below | 5 s |
| Metadata node's peak memory | 21 MiB (22) | 45 MiB (45) | 105 MiB | Below | |
| Connect, open and first read, warm | 11.3 ms (16.3) | 12.8 ms (17.8) | 14 ms | 11.6 ms (31.5) | 50 ms |
| List and check every key, one run | 2.5 s | 17 s | 54 s | 17 s | |
| Reader's private memory, one run | 42 MiB | 44 MiB | 44 MiB | 43 MiB | 128 MiB |
| Collection that marks the version, one run | 1.6 s | 6.6 s | 19 s | 8.8 s | |

When the writers' keys interleave, the commit reads and rewrites every entry, on 8 threads. Its time grows with
the objects, and its memory only with the writers. For 1 million objects it takes 2.4 s (3.3) and 221 MiB.

| 10 million objects, interleaved | Compact leaves | Plain leaves (commit fc15750) |
|---|---|---|
| Commit on the otherwise idle machine (target 5 s) | 4.5 s (4.7) | 6.5 s (6.8) |
| Its CPU time; on the event loop | 15.2 s (15.6); 3.8 s | 23.6 s (23.7); 5.5 s |
| Its peak memory | 602 MiB (641) | 639 MiB (652) |
| Commit on 10 cores, at a load average of 60 to 80 | **6.3 s (7.2)** | 9.8 s (9.9) |
| The same at 120 to 180 | **14.3 s (15.8)** | 17.6 s (23.3) |
| Written | 163 MB | 2,098 MB |

The limit is the event loop, which sends one request for each of 23,000 leaves. A busy metadata node therefore
misses the target, and so would 32 million interleaved objects, at about 14 s.

## Source server

The [gateway's table](#gateway) includes an unthrottled `tidepool source`. With 200 `wrk`
connections reading a 1 MiB object for 5 s (one run each), `read_rate = "170 MiB/s"` delivers
169.8 MiB/s, and `request_rate = 2000` delivers 1,820 requests/s on a machine with no idle CPU.

## Control plane

`./dev exec python -m bench.control_plane --rounds 1` runs 4,096 host agents and their clients with
real connections against two metadata nodes and three etcd members, all on one 32-core machine. Times
are those of the slowest operation, and include the 300 ms over which the operations arrive. Three runs
of commit 411c347 had the machine to themselves. In two older ones, other work kept 22 cores busy. The CPU
times are older too.

| Operation | Quiet runs | Busy runs | Target | CPU seconds, one quiet run: hosts / metadata / etcd |
|---|---|---|---|---|
| 4,096 hosts join and receive the whole list, 378 KB each | 2.38 s (2.39) | 3.43, 4.35 s | | 16 / 2.8 / 3.7 |
| 32,768 opens | 0.72 s (0.77) | **1.32, 2.03 s** | 1 s | 10 / 1.5 / 3.7 |
| The same, creating a named pin | 0.76 s (**1.15**) | **1.44, 2.40 s** | 1 s | 12 / 2.0 / 4.4 |
| The same, while a metadata node and the etcd leader are killed | 2.07 s (2.13) | 2.39, **3.70 s** | 3 s | |
| All nodes crash and restart: under 250 B received each | 0.83 s (0.87) | 2.21, 2.22 s | No quadratic traffic | 17 / 2.1 / 0.3 |
| All nodes start after a graceful stop: under 1.8 KB each | 2.24 s (2.46) | 3.27, 3.33 s | No quadratic traffic | 23 / 3.6 / 4.0 |

The crash restart and 12 s of steady state after it write nothing to etcd. After an absence, each
update of the list costs a host at most one bit per member.

The opens are bound by this machine's CPU. Two thirds of it is the hosts', which a real cluster spreads
over its machines. With one metadata node left, its single thread is the limit. The clients have copied
the member list from their nodes beforehand, which a new process does in its first open.

A lone request takes one etcd transaction and waits for no batch. Medians of 200 calls from Python, in
three alternating runs on a one-host cluster:

| Call | Time | The etcd transaction alone |
|---|---|---|
| `list_versions` | 4.2 to 4.6 ms | 3.4 to 4.1 ms |
| `open` | 8.7 to 9.1 ms | 5.6 to 5.7 ms |

`./dev exec placement_movement` adds or removes 41 of 4,096 hosts of unequal capacity. Over three seeds,
0.93 to 1.14% of a million chunks change their owner after the join, and 0.95 to 1.06% after the
removal. None moves between unchanged hosts.

With `--publish`, every host writes part of a version of 10 million objects, with keys prefixed by
host. Three runs, at a load average above 100:

| Operation | Result | Target |
|---|---|---|
| Commit from 4,096 writers | 2.2 s (3.6 s) | 5 s |
| Collection that marks that version | 16 s (18 s) | |
| Peak resident memory of a metadata node | 91 MiB | Bounded |

`./dev exec python -m bench.catalog_growth` publishes 20,000 datasets and a `--base` chain, and restarts
processes while five threads open and publish. Worst of three rounds, at a load average above 100:

| Operation | Result | Target |
|---|---|---|
| Slowest open while an etcd follower crashes and restarts | 0.17 s | 1 s |
| The same for the leader | 1.10 s | 3 s |
| The same in a rolling restart of etcd and the metadata nodes | 0.11 s | 3 s |
| `pin list`, `recover` (one run) | 0.04 s, 31 s | |

## Python, fsspec, PyTorch and the mount

`./dev exec python -m bench.interfaces.python_clients` reads one range at a time from a one-host
cluster and from MinIO, both on loopback, and checks every byte. Each figure is the median (worst) of
three alternating runs on ten reserved cores. The other 22 cores were busy, and share the memory bus
and the disk.

| Interface | 16 KiB cold, reads/s | 16 KiB warm, reads/s | 64 MiB cold, MB/s | 64 MiB warm, MB/s |
|---|---|---|---|---|
| `read_into` | 383 (342) | 119,600 (117,900) | 600 (590) | 4,070 (2,990) |
| `read` | 394 (328) | 107,700 (101,600) | 599 (408) | 3,290 (3,240) |
| fsspec `cat_file` | 310 (307) | 60,400 (46,200) | 523 (389) | 3,230 (2,860) |
| s3fs `cat_file` | 109 (105) | 133 (102) | 198 (157) | 257 (156) |
| `tidepool mount` | 412 (384) | 6,570 (6,040) | 467 (423) | 1,063 (940) |
| `rclone mount`, full cache | 1,161 (1,152) | 3,540 (3,460) | 277 (243) | 550 (515) |
| The same, its cache files not in memory | | 2,140 (2,070) | | 300 (297) |

For a mount, warm means that its own cache is warm and its files' page cache is dropped.

| Target | Measured | Ratio of medians |
|---|---|---|
| Python ≥ 90% of C++ on 64 MiB memory hits | 4,750 (4,350) against 4,100 (3,500) MB/s | 116%; both run the same copy loop |
| Python overhead ≤ 5 µs a call | 5.6 (5.8) against 4.0 (4.2) µs for 16 KiB | 1.6 µs more |
| fsspec ≥ 2 × s3fs, warm | Above | 12.6 × on 64 MiB |
| Mount ≥ 2 × rclone, warm | Above | **Missed: 1.9 ×** at both sizes; over 3 × if rclone reads its cache from disk. See [the journal](../design/mount.md) |
| Checkpoint load ≥ 2 × PyTorch's fsspec reader, 604 MB just saved | 2,080 (440) against 44 (40) MB/s | 47 × |
| Checkpoint save (no target) | 245 (74) against 65 (38) MB/s | 3.8 × |

| Listing, keys/s | `list_keys` | fsspec `find` | s3fs `find` | Mount | rclone |
|---|---|---|---|---|---|
| 1,000,000 keys | 180,000 (178,000) | 204,000 (178,000) | | 167,000 (146,000) | |
| 5,000 keys | | 53,300 (37,600) | 3,840 (2,480) | 95,100 (55,000) | 8,720 (8,080) |

`list_keys` runs first, on a cold manifest. **The checkpoint rows and the listing table were measured
without reserved cores, at load averages of 100 to 230**, so they show only rough ratios.

## Gateway

`./dev exec python -m bench.interfaces.s3_servers --key-count 100000` sends unsigned requests over
loopback to the gateway of a one-host cluster, to MinIO on the same disk and to `tidepool source`.
Each figure is the median (worst) of three alternating runs on ten reserved cores, while the other 22
were busy. Rows with one connection use Python's `http.client` and check every byte; the others use `wrk`.

| Workload | Connections | Gateway | MinIO | `tidepool source` |
|---|--:|--:|--:|--:|
| 16 KiB, cold (reads/s) | 1 | 276 (194) | 274 (247) | 1,027 (1,006) |
| 16 KiB, warm (reads/s) | 1 | 3,884 (3,027) | 350 (312) | 1,543 (1,290) |
| 16 KiB, warm (reads/s) | 64 | 136,625 (127,457) | 6,573 (5,119) | 57,343 (54,775) |
| 16 KiB, warm (reads/s) | 4,096 | 73,144 (72,321) | 4,621 (4,388) | 35,509 (34,331) |
| 1 MiB, warm (MB/s) | 64 | 5,373 (5,222) | 2,684 (2,647) | 8,332 (8,094) |
| 64 MiB, cold (MB/s) | 1 | 465 (449) | 307 (238) | 484 (297) |
| 64 MiB, warm (MB/s) | 1 | 2,550 (2,145) | 763 (743) | 2,145 (2,021) |
| 64 MiB, warm (MB/s) | 16 | 8,875 (7,617) | 5,749 (5,173) | 9,053 (9,009) |
| List 5,000 keys (keys/s) | 1 | 245,665 (139,853) | 25,913 (25,710) | 52,212 (50,738) |
| List 100,000 keys (keys/s) | 1 | 305,729 (267,802) | not run | not run |

**Cold 16 KiB reads only match MinIO's.** Each passes in turn through the gateway, the host node, the
regional node and the source server. The source server takes 1.0 ms of the 3.6 ms.

These rows name a version number. A request for `latest` without `Range` also asks the metadata
service, which [reads etcd](#control-plane): one `wrk` connection makes 187 such requests a second
(three runs), and 64 connections, which share the reads, 8,298 (one run).

## Separate machines

**Measured** on one-core virtual machines whose network runs through user-space tunnels, with
`python -m bench bench/scenarios/cluster/NAME.toml --host-list FILE --host-index N --hosts all` on each
machine. Scenarios with a restore add `--override jobs.0.start_s=4`, so that the new nodes have met their
neighbors. About a tenth of the machines hold the source, regional and metadata tiers. Processor speeds
differ by up to a factor of two. Cells list every run, and bold figures miss their target. No read failed
or returned a wrong byte.

| Machines (hosts) | 64 (54) | 288 (257) | 500 (450) |
|---|---|---|---|
| Commit | c0ecc11 | 87b9178 | 449c881 |
| `herd`, 256 MiB, slowest host: raw TCP | 4.0, 4.2, 4.5 s | 5.0, 5.1, 5.8 s | 5.4, 38.4 s |
| Tidepool (target: 1.5 × TCP) | 5.2, 5.2, 6.0 s | 6.7, 6.9, **8.1 s** | **9.9, 40.5 s** |
| Its median host | 4.5 s | 6.2 to 6.6 s | 6.0, 6.5 s |
| Source bytes (target: 1.05 ×) | 1.00 × | 1.01 × | 1.00, 1.01 × |
| `nginx` | Not run | 17.2 s | Not run |
| `herd_sliced`: Tidepool; source bytes | **6.7 s**; 1.00 × | 7.4, **9.7 s**; 1.01 × | **39.4 s; 1.08 ×** |
| `slow_peer` stall: another system | `nginx` 1.8, 2.1% | Raw TCP 5.1% | Not run |
| Tidepool (target: `null` + 1%) | **2.9, 3.3%** | **12.5%** | Not run |
| `training_job` stall, 5% of caches killed and a partition | 0.02% | 0.11% | **Timed out.** One step stalled for 41 s, and nine for at most 13 ms |

`slow_peer` has no prefetch and lasts ten steps, so each step waits for the slowest first contact with a
peer, for a checksum table and again for the data. Raw TCP misses the target too: on another 64
machines it stalled 1.4%, and `null` 0.09%. Above 256 machines this
network creates tunnels on demand, which delays some first packets by 250 ms or more.

On 500 machines, a few reads waited for 25 to 45 s in four of the six runs, one of them with raw TCP. The
network is the likely cause, but that column does not separate its limits from Tidepool's.

**The current code is not measured on 1,000 machines.** Commit bb05f90, in which every host of a herd first
contacted the same owner, missed every target there: on 950 of the machines its herd took 20 s or more
and read 1.6 to 1.9 times the checkpoint. [The journal](separate-machines.md) has those results.

## Simulated clusters

These are **single simulated runs** of `./dev exec simulate_reads`, with the limits stated under
[Relay and hedging](#relay-and-hedging). They are from commit c0ecc11, except where noted and in the last
two rows, which are older.

| Arguments | Result |
|---|---|
| `herd --hosts 4096 --data-mib 32 --tables 1 --segment-size 128KiB` | 2.04 s for a link floor of 1.28 s and a start spread of 0.3 s; source bytes 1.000 times the checkpoint; no hedge or failover. The median host contacts 4 others, and none is contacted by more than 129 |
| The same with `--hosts 16384` (commit c46c69e) | 2.27 s; source bytes 1.000 times; no hedge or failover. The median host contacts 4 others, and none is contacted by more than 253 |
| 858 uneven hosts with slow first contacts, 256 MiB ([command](../design/herd-cohorts.md#reproducing-it)) | 5.99 s, 1.17 times the floor; source bytes 1.005 times; no host is contacted by more than 92 |
| The same with `--isolated 0.01 --start-spread-ms 2000`: 1% of hosts lose their network for 2 s | 8.22 s, 2 s of which are the spread; source bytes **1.07 times** (target 1.05) |
| `pause --hosts 4096 --memory-mib 12 --steps 8 --reads-per-step 2` | p99.9 18 ms, p99.99 39 ms, worst read 63 ms; 0.021% of bytes hedged |
| The same with `--read 'hedging = "none"'` | p99.9 17 ms, p99.99 303 ms, worst read 328 ms |
| The same with `--hosts 16384`, hedging on | p99.9 17 ms, p99.99 22 ms, worst read 140 ms; 0.003% of bytes hedged |

The herd takes 330 CPU seconds and 5 GB to simulate on 4,096 hosts, and 1,900 CPU seconds and about 20 GB on 16,384.
