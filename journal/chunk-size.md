# Chunk size and reply size

**Problem.** A small chunk spreads a checkpoint evenly over owners and fills a relay tree quickly. A large
one needs fewer requests to peers and to the source. The reply size decides how soon a relay forwards.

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

Chunks of 4 MiB were not built or measured. A 1 MiB chunk has 64 blocks, so every block set is one machine
word, and a 16 MiB read window would hold only four larger chunks.
