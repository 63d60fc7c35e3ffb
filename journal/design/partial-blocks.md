# Small reads and 16 KiB blocks

## Problem

A read of *s* bytes fetched *s* + 16 KiB from the source on average, twice the bytes of an unaligned 16 KiB read. That alone
made about a fifth of the random jobs miss their limit on source bytes. The target was 1.3 times the bytes from 16 KiB up.

## Designs

Only the last was built.

| Design | Why not |
|---|---|
| 4 KiB blocks in 256 KiB chunks | An earlier prototype: four times the requests made one job CPU-bound, with 26% stall |
| 4 KiB blocks and a 256-bit mask | Each request carries 2 KiB of checksums, or transfers must merge windows of them. Every small read loads four times the tables, also when all its data is cached. Stored versions would need four contiguous pages for each checksum |
| A small read is a chunk of its own | It would not find data that a scan, a warm-up or a publish cached under the enclosing chunk |
| A packed object's own checksum | It is XXH3 of the whole object, so it cannot verify a reply or a block by itself, and does nothing for ranges |
| The node refuses, and the client asks again for exact bytes | Two calls for each miss, where CPU time is the other target |
| **Sectors only for misses that no cache retains** | |

Whole blocks are no waste if a cache retains them: a job that reads its dataset once fetches each block once, with fewer
requests than exact reads. So the caches, their keys and their flash files did not change.

The stored value for a sector is the running CRC of its block. Two values verify any range of sectors, the writer computes
each byte once, and a request grows by 24 bytes. The values follow the block checksums in the same table, so a large read loads
what it did before. A table grows from 0.05% to 0.2% of its data, and a segment's manifest entry by up to 48 bytes.

The first version made a read wait for its sector checksums. A cached read would then have depended on the source, so it now
waits only as long as a peer needs.

## Each change's own gain

`small_misses` reads unaligned 16 KiB ranges on 6 hosts whose caches hold a third of the dataset. "Files" is the same with
48,000 packed objects of 25 KiB on average. Figures are MiB from the source, from single runs with TLS on a busy machine. Each
row adds one change. How much a warm-up leaves in the caches varies, and moves a figure by about 20 MiB.

| 30 steps | Ranges | Files |
|---|--:|--:|
| Delivered | 281 | 428 |
| Commit 3cccc37 | 414 | 495 |
| Sectors | 338 | 401 |
| No small extents of a low rank in briefly free space | 306 | 368 |
| **With announcements 6 steps ahead** | | |
| Owners load announced reads; without the two changes above | 400 | 521 |
| With them | 387 | 484 |
| Owners skip those that would not stay cached | 328 | 427 |

Sectors alone gained half of what arithmetic predicted, because owners admitted about half of all misses, read them in whole
blocks, and evicted them again. That had two causes.

- **Free space.** Buffers return a few MiB after a burst. Space for *k* extents that takes any of *n* misses admits about
  *k* ln(*n*/*k*), as each better rank displaces a worse one. A prototype's fixed threshold of rank would never admit a
  popular range of a low rank, and failed a trace of whole chunks. The rule therefore applies only to smaller extents, and also admits
  what outscores a resident.
- **False skew.** After 12 s the source's rate rose from 17 to 25 MiB/s. Hits fall mostly on the 1 MiB extents of the warm-up, whose
  counts are higher than those of the many small, new extents that a random sample finds. In 50 steps of ranges:

| Build | Source MiB | Admitted MiB |
|---|--:|--:|
| Before | 541 | 300 |
| Skew ignored (experiment) | 461 | 99 |
| Skew and reuse windows ignored (experiment) | 450 | 44 |
| **Only extents of similar size are compared** | 459 | 76 |

## Result

| Source MiB, 30 steps | Commit 3cccc37 | Now | Now, for each missed byte |
|---|--:|--:|--:|
| Ranges | 398 | 287 | 1.37; 1.28 after the first second |
| Ranges, announced | 393 | 290 | |
| Files | 479 | 373 | About 1.2 |
| Files, announced | 489 | 394 | |

Four random jobs with small reads and no added feature, in source bytes per delivered byte. The first two are limited to 3 GiB.
All still miss their limit.

| Seed | Read size | Without these changes | With them | Limit |
|---|--:|--:|--:|--:|
| 7071 | 33 KiB | 0.90 | 0.71 | 0.60 |
| 7018 | 15 KiB | 1.09 | 0.80 | 0.60 |
| 7069 | 21 KiB | 0.38 | 0.32 | 0.27 |
| 7006 | 41 KiB | 0.28 | 0.25 | 0.23 |

Their caches also retain less than a perfect one: 0.55 to 0.58 of the bytes of the first two miss, against 0.50, and 0.23 of the third, against 0.17.

## What still misses the target

- **Cold reads that the caches retain**, as in `small_reads`, which reads a twentieth of its dataset, still fetch twice their
  bytes. Not retaining a block's first read would meet the target there. By arithmetic it would cost a full first epoch 1.6 times its
  bytes, so it was not built. Meeting both needs caches that hold partial blocks.
- **Versions above 256 times `manifest_cache`** use whole blocks. Each read would load 16 KiB of checksums to save 12 KiB.
- **A job's first reads** are issued before any node has reported an unretained miss.
- **Replies still carry whole blocks**, padded with zeros, so bytes between hosts did not fall.
