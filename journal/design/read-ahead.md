# Read-ahead and local hits

## Problem

Unannounced sequential reads need read-ahead, but prefetched bytes displace cached ones, and a reader of one
checkpoint slice must not fetch the next slice.

## Window

The window opens only when a read misses after the previous read has ended. A restore that keeps eight reads in
flight therefore gets none.

The guess was that growing only on misses would keep a slow reader's window small. It did not: occasional late
prefetches doubled it to 16 to 32 MiB for a reader of 16 MiB/s. In `cyclic_scan` that raised source bytes to
1.16 times the bound, against 1.07 with `read_ahead` at 4 MiB or 0. The window is now also limited to what the
stream consumes in 250 ms, which is 4 MiB for that reader. One run with 8 hosts then gave 1.09.

Two adjacent reads at first sufficed to open a window. Shuffled 8 MiB ranges of a fully cached 1 GiB dataset
matched old positions so often that they read 1,125 MiB from the source, against 41 MiB without read-ahead. A
window now needs four adjacent reads, and a stream is forgotten after 32 large reads elsewhere.

## Packed objects

Reading 4 KiB objects in key order, cold, with `publish_rate`. These are single runs on a loaded machine, except
the last.

| Change | Source latency | Files/s |
|---|---|---|
| Read-ahead inside an object only | 0 | 4,200 |
| Whole-object reads count as sequential reads of their segment; the publisher packs in key order | 0 | 39,400 |
| The same | 20 ms | 3,400 |
| Both fixes below | 20 ms | 21,100 (worst of three: 20,100) |

Timing each call showed two causes of the drop at 20 ms. Their fixes were measured only together.

- Every 491 keys the reader waited for the next manifest leaf, for up to 240 ms. Leaves are now read ahead too.
- Early in each segment every block missed. Finishing one prefetched range reported the chunk as consumed, which
  released the node's next prefetch of that chunk. The report now waits for the chunk's last prefetched range.

## Copy and verify

A standalone loop copied 1 MiB ranges from 1 GiB of shared memory and checksummed the copy. Rates relative to
`memcpy` alone, in two runs:

| Variant | Run 1 | Run 2 |
|---|---|---|
| Copy 16 KiB, then checksum it | 71% | 74% |
| The same in 4 KiB pieces | 63% | 68% |
| 16 KiB, prefetching the next block before the checksum (chosen) | 77% | 83% |
| 2 KiB pieces, each prefetching part of the next block | 81% | 83% |

The last variant was 15% slower than the first on single 16 KiB reads.

## Reads with gaps

`tarfile` reads one header and seeks past the member, so no read was adjacent to the last, and a cold scan waited for the source once for each member: 17 times s3fs's time, which reads 50 MB at once.
A read now continues the stream of its object's previous read if it starts at most 512 KiB after it. The window also fetches the gaps, which would multiply the traffic of ranks that read interleaved
ranges from warm peers. It therefore opens only after three reads of such a stream took over 1 ms each, with no fast miss between them.

`bench.interfaces.file_reads` scans 2,000 members in 0.32 s (worst of three: 0.37), and s3fs in 0.23 s (0.35), on a busy machine. Members above 512 KiB still cost one request each.
A larger file buffer was rejected, because it slows every random read.
