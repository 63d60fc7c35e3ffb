# Metadata lookups in shared memory

## Problem

A process kept parsed pages, and 64 ready chunks for each segment, in a private cache of 64 MiB. Beyond that, a local
hit went to the I/O thread, asked the node for a 32 KiB page or table, computed its SHA-256, and parsed it or built
64 chunks. Each of a host's loader processes did so by itself.

All figures are from `metadata_scale`: CPU µs a read, as the median of five rounds, on a machine with a load average of
80 to 230. The same binary varied by 1.7 × between runs, so compare only within a row. A range spans the runs.

## Result

| Version | Before | After |
|---|---|---|
| 16 KiB reads, 4 GiB of shards | 4.1 to 4.7 | 4.3 to 4.5 |
| The same, 384 GiB | 238 (one run, minutes later) | 7.6 to 8.5 |
| 100,000 objects of 16 bytes | 5.3 to 6.0 | 4.7 to 4.9 |
| 1 million | 76 (one earlier run) | 8.2 to 8.9 |
| 10 million | 228 (one run, minutes later) | 16.4 to 17.4 |
| 10 million, interleaved, so with compressed leaves | Not run | 56 (one run) |

The target is 3 × the small case. Shards meet it, at 1.8 ×. Ten million objects **miss it, at 3.5 to 4 ×**, and at
about 12 × with compressed leaves.

## Each change

| Step | 4 GiB | 384 GiB | 100,000 | 1 million | 10 million |
|---|---|---|---|---|---|
| Before | 2.9 | | 3.6 | 76 | |
| 1. Excerpts and table blocks from shared memory; one chunk a read | 3.6 | 7.0 | 4.1 | 14.7 | 18.7 |
| 2. A thread remembers its last extent; the cache's size follows memory | 3.2 | 6.0 | 2.5 | 7.5 | 14.6 |
| Step 2 again, beside step 3 | 4.5, 4.7 | 8.9, 9.7 | 4.4, 5.7 | 9.1, 10.9 | 18.0, 20.0 |
| 3. Key abbreviations in interior pages; two promotion rates | 4.3, 4.5 | 7.6, 8.5 | 4.7, 4.9 | 8.2, 8.9 | 16.4, 17.4 |

1. A lookup copies the page from the node's arena and verifies its CRCs, which the parent page holds. Data blocks have
   no stronger check, so a SHA-256 of a table added nothing. Only a page that enters the private cache needs its
   SHA-256, because the digest is its key there. An excerpt is a `ManifestPage` with one entry, so it shares all
   validation with the full parser.
2. `Read` is a `Stat` and a `ReadInto`, which copied the same leaf twice. The larger cache (250 MiB here) gains
   little by itself: beside it, 64 MiB gave 8.7 against 7.7 for 384 GiB, 8.7 against 6.9 for 1 million objects, and
   12.3 against 11.3 for 10 million.
3. The search in an interior page took two cache misses a probe, and was up to 15% of the profile. Promotions into a
   full cache were about 7%. The two changes were measured only together.

A cold random read now fetches one table block of 16 KiB instead of two. A range that needs both gets them in one request.

## What remains at 10 million objects

Before step 3, copying the leaf and the data block from DRAM was 28% of the profile, their CRCs 7%, and the FlatBuffers
verifier 10%. The small case has all of its data in the processor's cache, so part of the ratio is not metadata. With
compressed leaves, Zstandard is 65%. Only smaller leaves would remove that, at the price of a deeper tree.

## Rejected on paper

| Design | Why not |
|---|---|
| Copy only a chunk's 512 bytes of the table, unverified, and rely on a hit under the resulting key | It saves about 3 µs, but the checksums would be vouched for by the node's index rather than by the manifest |
| Keep a private hash of each 512 bytes of a table | Private memory again grows with the data: 4.5 GB at 600 TB |
| Verify only the strings that a search probes | It saves up to 10%, and repeats the schema in hand-written checks |
| A cache of ready chunks | Building one is about 10% of a hit, and the cache was the cliff |

Not built: a node could send a chunk's 512 bytes of a table with the CRCs of the rest of the block, from which the
reader recomputes the block's CRC. A cold table would then cost 0.5 KiB a hop instead of 16, in the same stored format.
It needs replies smaller than a block.
