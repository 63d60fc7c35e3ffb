# Cache memory

## One arena for data and buffers

A fixed buffer pool is either too small for a restore or wasted during the epochs, where each
retained byte saves a source read per epoch. So buffers and retained data share one arena, and
retention yields to the recent buffer peak.

The first interface let a fetch wait for memory, with a reserve for each hop count to prevent
deadlock between nodes. It was replaced before it had an implementation. The engine allocates only
when bytes arrive and bounds them with its own windows, so allocation can fail instead of waiting,
and the bytes then pass through the heap.

## Pages instead of chunk slots

A slot of 1 MiB would waste 63/64 of the cache on 16 KiB reads. With 16 KiB pages, socket and disk
I/O need contiguous runs, so the allocator does best fit within slabs of 64 pages.

Allocating for each reply, with a hint to continue after the chunk's previous page, failed. A small
allocation took the tail of a slab, the displaced chunk took another tail, and the fragments never
merged again. In `cyclic_scan` on 6 hosts, 10,623 allocations fell back to the heap, and a node with
64 MiB of cache was 103 MiB resident. Allocating the whole requested run at its first reply, and
evicting further to find one, gave no failure and 79 MiB. It also removed the hint from the cache.

## Huge pages and first touch

Shared memory gets no transparent huge pages by default, but `MADV_COLLAPSE` provides them on
request. A new process's first pass over 1 GiB of cached data (`memory_hit`) rose from 2.6 to
7.8 GiB/s. Later passes did not change beyond the noise of a loaded machine.

At first each huge page was allocated on first use, to keep small test clusters small. On one-core
virtual machines that took 63% of a node's CPU time during a restore, on the event loop. The node now
populates its arena before it joins.

## Copying a hit

A client copies a block, prefetches the next and verifies the copy. In a stand-alone loop over 512 MiB
(GB/s of CPU time, two runs each), nothing else was better:

| Method | Into 1 MiB | Into 128 MiB |
|---|--:|--:|
| `memcpy` without verification | 11.4, 11.9 | 6.1, 5.3 |
| Copy and verify | 7.3, 7.8 | 5.5, 5.0 |
| **With the source prefetched** | 9.0, 9.3 | 5.3, 5.3 |
| With the destination prefetched too | 7.7, 7.9 | 5.0, 5.2 |
| Verify in a staging block, then non-temporal stores | 7.5, 7.2 | 5.1, 5.0 |

Those runs had AVX-512, with which ISA-L's CRC-64 reaches 30 GB/s or more. On a Zen 3 processor it reaches
12.7 GB/s and `memcpy` 19, so the two in sequence allow 7.6. Alternating between them every 1 KiB gave 8.0 GB/s
against 7.0 there, and no gain with AVX-512, so it was not kept.

## The shared index

Clients verify every block, so the index needs no sequence locks or generations, and may even lose
entries. It has one 8-byte slot per block, in buckets of one cache line, at 32 bytes per page (0.2%).
A record per chunk with 64 page numbers would need 1.7% to cover single-block chunks.

## The flash index

The same verification lets the flash index be a plain array that is rewritten in place, with no log,
write ordering or sync. A record per page would be 0.2% of the flash to read at each start, so there
is one per run of pages: 64 bytes per MiB in a scan.

## Large caches

Filling the retained set and flash index of one 2 TiB shard with whole chunks takes 1,022 MiB, or
0.05% of the capacity. At first, growing hash tables blocked one call for 589 ms. They are now sized
at start, and the slowest call takes 21 ms.
