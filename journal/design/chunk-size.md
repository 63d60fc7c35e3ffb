# Chunk size and reply size

## Problem

A small chunk spreads a checkpoint evenly over owners and fills a relay tree quickly. A large
one needs fewer requests to peers and to the source. The reply size decides how soon a relay forwards.

## In the simulator

`simulate_reads herd --hosts 64 --data-mib 128` with 32 MiB of reads in flight, rebuilt for each pair of
`kChunkSize` and `kMaxReplyBlocks`; medians of 3 seeds. CPU is the simulator's user time on a loaded
machine, so it includes the simulated network and only ranks the options.

| Chunk | Reply | Time / floor | Source / data | CPU |
|---|---|---|---|---|
| 256 KiB | 256 KiB | 1.137 | 1.004 | 26 s |
| 1 MiB | 64 KiB | 1.119 | 1.000 | 25 s |
| **1 MiB** | **256 KiB** | 1.127 | 1.000 | 15 s |
| 1 MiB | 1 MiB | 1.188 | 1.000 | 15 s |

Cut-through separates the two sizes: with 256 KiB replies, smaller chunks gain nothing and quadruple the
source requests. Replies of 64 KiB gain under 1% for 60% more CPU.

## With real processes

A set of a chunk's blocks is one machine word, so a chunk has at most 64 blocks. The 4 MiB build therefore has
64 KiB blocks, and a 1 MiB build with 64 KiB blocks separates the two effects. Replies are 256 KiB in all four
builds. Each figure is the median (worst) of seeds 201 to 203, with the builds in alternation, at a load average
of 50 to 180. No read failed or was wrong.

| Chunk / block | 256 KiB / 16 KiB | **1 MiB / 16 KiB** | 1 MiB / 64 KiB | 4 MiB / 64 KiB |
|---|--:|--:|--:|--:|
| **`restart_herd`, 16 hosts, 256 MiB** | | | | |
| Time, s (floor 10.24) | 12.1 (12.5) | 12.0 (12.9) | 12.0 (12.2) | 13.3 (13.5) |
| Source MiB | 363 (417) | 256 (257) | 256 (256) | 256 (256) |
| CPU s/GiB | 8.2 (9.4) | 5.1 (6.0) | 5.6 (6.3) | 4.2 (5.2) |
| **`cyclic_scan`, 6 hosts, one epoch** | | | | |
| Source MiB (bound 1,536) | 1,655 (1,675) | 1,708 (1,710) | 1,695 (1,703) | 1,824 (1,832) |
| Source requests | 6,649 (6,728) | 1,735 (1,739) | 1,722 (1,731) | 485 (486) |
| Stall | 0.2% (0.2%) | 0.1% (0.2%) | 0.1% (0.2%) | 1.5% (2.1%) |
| CPU s/GiB | 7.8 (9.1) | 6.4 (7.1) | 5.6 (7.3) | 4.6 (5.8) |
| **`small_reads`, 8 hosts** | | | | |
| Source MiB | 98 (98) | 98 (98) | 227 (229) | 227 (227) |
| Source requests | 3,414 (3,423) | 3,271 (3,286) | 3,038 (3,050) | 2,996 (3,004) |
| Median latency, ms | 30 (33) | 31 (40) | 29 (36) | 30 (35) |

- Chunks of 4 MiB save about a fifth of the CPU time and nearly three quarters of the source requests. But the
  herd is 11% slower, with only four chunks in its window. The scan reads 8% more from the source and misses both of
  its targets; buffers come in units of a chunk, and probably take that much more from retention.
- Chunks of 256 KiB read 3% less in the scan, for four times the requests and 20 to 60% more CPU time. Their herd read 1.4
  times the checkpoint, which the simulator had not shown. I did not find the cause.
- Small reads do not depend on the chunk size, because they fetch blocks. The 64 KiB blocks cost them 2.3 times
  the bytes, so a release with 4 MiB chunks would need wider block sets.

1 MiB stays. Larger chunks would be worth measuring again for a source that is limited by requests, or on hosts
whose memory makes the buffers negligible.
