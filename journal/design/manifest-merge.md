# Merging interleaved fragments

## Problem

A commit of 10 million objects from 4,096 writers should take at most 5 s. It took 0.5 s with contiguous keys
and 57 s with round-robin keys, which a sharded import resembles. No leaf can be shared, so one heap merged every
extent on the metadata node's event loop, at 5.5 µs each. `perf` showed cache misses, since consecutive extents
come from different pages: `memcmp` 17%, `GetExtent` 16%, and hashing the segment's name 15%.

## Design

The event loop now handles only pages. It visits them by first key and shares or reads each. Every 512 pages it
hands the extents below the next unread key to the 8 worker threads, which split them into ranges of about
16,000 by sampling, then sort, encode and hash each range. At most 12 ranges are pending, and they are stored
in order. Workers also verify input pages.

Running one independent merge per key range was rejected on paper: each would hold two leaves of every input,
about 250 MiB a thread.

## CPU time

A throwaway program merged 2 million extents from 4,096 fragments in memory, three times for each variant. The
load average was 115 to 160 on 32 cores and the results drifted, so compare only within a row.

| Change | Median CPU seconds before | After | Kept |
|---|---|---|---|
| Sort on the first 8 distinct key bytes, and copy keys and segments into compact memory | 6.3 | 5.8 | No |
| Sort on those bytes, copy no keys or segments, and prefetch them | 7.3 | 3.9 | Yes |
| Then split slices once rather than search every leaf for every range, halve the range size, and stop deduplicating unique blob names | 4.4 | 3.9 | Yes |

The parts of each row were not timed separately. The wrong guess was that sorting a range would by itself fix
the locality: the first parallel version still used 13.6 CPU seconds for 3 million objects, against 16.5. The
copy probably failed because a range's entries alone exceed the L2 cache.

## Result of the parallel merge

The same finished draft of 10 million objects, committed alternately by both versions:

| | Heap on the event loop | Parallel ranges |
|---|---|---|
| Load average | 145, 137, 107 | 159, 132, 86 |
| Commit, s | 62.2, 56.8, 51.2 | 28.5, 20.1, 14.6 |
| CPU, s | 56.8, 51.5, 48.1 | 26.8, 24.2, 25.4 |
| CPU on the event loop, s | All | 5.5, 5.7, 5.8 |
| Event loop runnable but waiting for a core, s | 5.0, 4.4, 2.9 | 18.5, 10.9, 6.4 |
| Peak memory, MiB | 328, 338, 335 | 654, 648, 661 |

The target was still missed, and memory doubled. Three other runs took 24.2, 27.4 and 32.6 s, the last with the
source in memory, so on this machine the limit is the wait for a core. An idle machine was not measured. Two limits would remain there:

- The output is about 2.1 GB, because almost every extent repeats its segment. The disk wrote 198 and 341 MB/s
  (`dd conv=fsync`, also under load), which is 6 to 11 s.
- The event loop issues about 23,000 page reads and sends all of the output.

Listing this version took 89 s in one run, against 16 s with contiguous keys.

## Compact leaves

Compression alone would leave the repeated segments, whose checksums do not compress: 24 bytes an extent here,
and up to 512. A columnar leaf with varints was rejected on paper, because it needs a parser of our own for
about the same size as Zstandard. So segments that interleaved leaves would repeat go into shared tables, and
the leaves are compressed. The output fell from 2,098 MB to 163 MB. The two were not built separately; the
writers' own leaves, which have neither repeats nor compression, take 726 MB.

A table is filled in the order of each segment's first key. In the order of the input leaves, the segments of
one merged leaf could be spread over hundreds of tables, and a reference to a table is as large as a segment.
Only a commit that rewrites more than 100,000 extents uses the new format, so the clients of a running job
still read their checkpoints after the metadata nodes are upgraded.

I expected the CPU time to fall with the bytes. It fell by about a sixth: the profile was still led by cache
misses, because a range takes four extents from each of 4,096 leaves. These changes were timed on 4 million
extents in memory, six runs each, at a load average of 55 to 120. The runs of one variant differ by up to 80%.

| Change | Median CPU seconds before | After | Kept |
|---|---|---|---|
| Split a slice by scanning its first keys instead of searching its leaf | 4.7 | 3.7 | Yes |
| Collect the entries in one vector instead of a deque | 3.7 | 5.1 | No |
| With that vector, ranges four times as large | 5.1 | 4.1 | No |
| Index a page's keys when it is parsed, prefetch the next slices, free leaves on the workers | 4.1 | 4.2 | Yes |

The last row shows no gain on one thread. With real processes, the commit took 21 CPU seconds in one run before
it and 13 to 17 in seven runs after it, at different loads.

A timeline of `perf` samples showed that reading and merging alternated: all writers finish a leaf at the same
key, and the limit of 12 pending ranges stopped the reads until most of their 100 ranges were merged. With 96
pending and 8 running, the two overlap for part of the time, for 40 MiB more. That run took 7.4 s at a load
average of 119, against 7.2 s at 57 before, so the gain itself is not known.

## What remains

On an idle machine, three alternating commits took 4.5, 4.7 and 4.2 s, against 6.8, 6.5 and 6.1 s with plain
leaves. Most of the 20 s that started this work was therefore the load, not the format.

The event loop is busy for 3.8 s of that time with about 23,000 page reads, one request each.
Reading a writer's adjacent leaves together
would need 130 MiB for each further leaf, or compressed fragments, which older metadata nodes could not read.
