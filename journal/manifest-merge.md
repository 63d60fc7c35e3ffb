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

## Result

The same finished draft of 10 million objects, committed alternately by both versions:

| | Heap on the event loop | Parallel ranges |
|---|---|---|
| Load average | 145, 137, 107 | 159, 132, 86 |
| Commit, s | 62.2, 56.8, 51.2 | 28.5, 20.1, 14.6 |
| CPU, s | 56.8, 51.5, 48.1 | 26.8, 24.2, 25.4 |
| CPU on the event loop, s | All | 5.5, 5.7, 5.8 |
| Event loop runnable but waiting for a core, s | 5.0, 4.4, 2.9 | 18.5, 10.9, 6.4 |
| Peak memory, MiB | 328, 338, 335 | 654, 648, 661 |

The target is still missed, and memory doubled. Three other runs took 24.2, 27.4 and 32.6 s, the last with the
source in memory, so on this machine the limit is the wait for a core. An idle machine was not measured. Two limits would remain there:

- The output is about 2.1 GB, because almost every extent repeats its segment. The disk wrote 198 and 341 MB/s
  (`dd conv=fsync`, also under load), which is 6 to 11 s.
- The event loop issues about 23,000 page reads and sends all of the output.

The next step is a smaller leaf, through compression or a segment table that leaves share. That changes the
stored format and was not built. It would also help readers: listing this version took 89 s in one run, against
16 s with contiguous keys.
