# Large caches

Figures are from `large_cache`, which replays reads against one shard's bookkeeping, and from real nodes on a machine at
a load average of 50 to 140. A shard of 64 GiB stands for a node of 500 GiB, and one of 1 TiB for a node of 8 TiB.

## Small reads

An extent costs about 500 bytes, so their number is limited to one per 512 KiB. Each 16 KiB read made one.

| Option | Verdict |
|---|---|
| Raise the limit | 16 GB of bookkeeping for 500 GiB. Even 100 bytes an extent would be 50 GB for 8 TiB |
| Merge adjacent extents | A shuffled chunk passes through 16 runs, and its blocks lie on scattered flash pages |
| Fetch the whole chunk on a small miss | 64 times the source bytes for sparse reads |
| An alignment that depends on the dataset's size | Ten small datasets meet the same limit |
| **Align extents by the capacity, and fill them as reads arrive** | Unread blocks take space |

Only the last was built. The alignment is the size at which the limit fills the cache, so a sparse workload keeps about
as many extents as before. Flash reserves an extent's pages at its first write. The slot's unused word names the absent
blocks, so released indexes load unchanged, and a released node would see checksum misses in a new one.

Hit ratio in the third epoch, with the cache's filled share in parentheses:

| 16 KiB reads | Cache, dataset in GiB | Before | Aligned | And policy fixes | Bound |
|---|---|--:|--:|--:|--:|
| Shuffled | 64, 48 | 5.2% (3.9%) | | 100% | 100% |
| Shuffled | 64, 128 | 1.9% (3.9%) | | 50.0% (100%) | 50% |
| Sequential | 64, 128 | 1.9% (3.9%) | | 49.8% (99.9%) | 50% |
| Shuffled | 16, 32 | | 47.5% | 50.0% | 50% |
| Sequential | 16, 32 | | 24.9% | 49.8% | 50% |
| Zipf 0.9 | 64, 512 | 49.9% (3.9%) | | 51.7% (22%) | |
| Zipf 0.9 | 4, 32 | 56.6% (16%) | 56.6% | 56.6% (31%) | |

Alignment alone misled the policy. Reads of an extent's other blocks looked like reuse after a short time, and a sequential
reader's own earlier reads like skew, so it behaved like LRU. Such reads are now no evidence of either. The price: jobs that
follow each other with small reads get no reuse window in a shard above 512 MiB, and skewed small reads take up to 32
times their size from other datasets. Zipf reads gain almost nothing, and a blob below the alignment is still one extent.

A real node with 500 GiB of flash read two random halves of 64 MiB in 16 KiB reads, with a restart after each. A third pass
came wholly from flash in five runs, and 99% in a sixth, for an unknown reason.

## Expiring a checkpoint

One call moved every extent of an expired publish into the policy: 241 ms of CPU time for 256 GiB. It now moves 32, and
the slowest 16 calls take 2.5 ms. A publish that nobody has read no longer moves at all.

## Checkpoints and `warm`

A publish may exceed `checkpoint_share` in free space, and that part is the first to yield. Putting the excess into the
policy was rejected: unread data has no score there, so a new checkpoint would not displace its predecessor.

A node does not know what was collected. A list of collected versions in the heartbeat reply would tell it, and was not
built. Instead a `warm` evicts versions whose reads have stopped, by the clock. The policy's own idleness is counted in
bytes read, and rejects the first part of a warm. So a warm cannot tell collected data from an idle validation set,
and data that was read with pauses stays protected for twice the longest.

| MiB cached of 680, on a real node with 768 MiB | Before | After |
|---|--:|--:|
| A checkpoint in an empty cache | 179 | 680 |
| A warm directly after collecting a dataset that filled the cache | 644 | 666 |
| The same, if that dataset's reads had a pause of 3 s | 594 | 615 |
| The same, 9 s after the collection | 640 | 663 |

These are single runs. The remaining 14 to 17 MiB are probably the buffers of the warm itself.

## Start and defaults

A node populated its arena before it listened. It now does so on a background thread, with `MADV_POPULATE_WRITE`, which
changes no byte. With 6 GiB it served after 0.1 to 0.3 s instead of 6.6 to 16.2, in three alternating runs. With 64 GiB
it served after 0.4 s, and had its memory after 26 s. Serving at once lost on one-core machines: allocating beside a
restore slowed the herd from 7.2 to 9.3 s, and raised its CPU time from 3.9 to 16.9 s/GiB. The node therefore waits for its
memory for at most 5 s, which made the same start 5.3 to 5.5 s.

A host's default memory is a quarter of what it may use. Three quarters of a cgroup's limit would suit a pod of its own,
and kill a trainer that shares the cgroup. Threads are limited by the quota and by a quarter of the machine's cores: a
quarter of the quota would have cut a pod of 8 cores from 8 threads to 2.

## Further cliffs

The 64 GiB node was started and stopped, but not filled: the machine ran short of memory.

| Found with | Cliff | Outcome |
|---|---|---|
| 64 GiB of memory | The first failed `MADV_COLLAPSE` ended all attempts: 0.3% huge pages, 127 MiB of page tables, and 9 s to exit | It continues. With 6 GiB, three runs had 99%, against 47% to 99% |
| A restart | Forked loader workers kept the parent's mapping and descriptor, and so the dead node's whole arena beside the new one | Neither is inherited |
| A cgroup | `memory_size` was compared only with physical memory | Refused at start |
| Reading the code | Saving the flash index restarted at the lowest changed sector, so small writes could starve the rest | One pass for each save |
| A real node with full indexes for 8 TiB | It starts in 11.5 s, with 25 s of CPU time on 8 threads, and takes 4.8 GiB | Left |
| 8 TiB of flash | Rescaling the read counts blocks a shard for 15 ms, once in 12 capacities of reads | Left |
| 64 GiB shard, small reads | Tables are sized for whole chunks, and growing them blocks for up to 30 ms while the cache fills | Left |
