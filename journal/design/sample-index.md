# Creating a dataset without listing it

## Problem

Every rank listed every object in Python at every start. For 9.4 million shards that took 96 s and 568 MiB, and a spawned worker got a pickle of
430 MiB. The target was 1 s and 50 MiB to the first batch, also for 32 million objects, with the same orders and states.

The listing served four purposes: the window count, the lookup of a window, the check of file types, and the fingerprint.

## Options for the window count

The count is the sum of `floor((size - header - window) / stride) + 1` over all objects. The order permutes `range(count)`, so an error of one changes all of it.

| Option | Result |
|---|---|
| The object and byte counts that parent pages already had | Not exact. A sum of floors does not follow from a sum, and `bytes = count × size` does not prove equal sizes |
| Assume equal sizes, and verify each leaf at its first read | Rejected: the error would come after a wrong order was delivered |
| Scan all leaves in C++ | Kept for manifests without statistics. 9.4 million objects have 2.9 GB of leaves: 12 s on one thread, and 34 MiB |
| Divide that scan among the ranks | Not built. Ranks may create datasets at different times, or have no process group |
| An index that the metadata service computes and caches | Not built. The first job still waits for the scan, and it needs a protocol and an eviction rule |
| The smallest and largest size of each subtree | Not built. It helps only equal shards |
| A histogram of sizes in each parent entry | Chosen. It gives the exact count for any header, window and stride. Equal shards need only the root's children. Uneven ones need the parents of the leaves, with about 3 bytes for each object |

The fields are optional, so no format version changed. The root has none: they would displace children and add a level to small versions.
The price is a smaller fan-out above uneven leaves, about 40 instead of 130.

The index is a table of runs: first sample, first object, and samples for each object if those are equal. A lookup descends by object counts, so the index has no keys.
Above a million objects, the uneven leaves of one parent share a run. With a run for each leaf, 9.4 million shards need a pickle of 1,882 KiB, and with shared runs 44 KiB.

## File types and the fingerprint

A parent entry also names one key for each extension, so a stray `index.json` is still refused at creation. A shell pattern cannot be summarized. Beyond a
sample of keys, `raw_pattern` is therefore matched when a window is read, before it is delivered.

The old fingerprint hashes every size and checksum in order. Up to 1,024 objects, and for `keys`, it stays. A larger prefix uses the manifest's `content_hash`, which also covers the keys.
A limit of 16,384 would have kept more states unchanged, but a mixture of 888 such datasets would have read the whole manifest again. A state in the old form makes the dataset list its prefix once.
A dataset with `keys` accepts the new form if the keys' longest common prefix has that hash, and its listing has the dataset's own fingerprint.

## Results

`python -m bench.interfaces.dataset_creation`, on 32 idle cores, with two or three clusters running at a time. Seconds to the first batch, and every run:

| Shards | Warm | Cold, 20 ms | MiB |
|---|---|---|---|
| 9.4 million, equal | 0.03, 0.04, 0.05 | 0.51, 0.54, 0.60 | 9 to 10 |
| 9.4 million, uneven | 0.27, 0.24, 0.25 | 0.72, 1.07, 0.75 | 10 to 17 |
| 32 million, equal | 0.03, 0.03, 0.03 | 0.50, 0.58, 0.60 | 10 to 11 |
| 32 million, uneven | 0.69, 0.70 | 1.60, 1.96 | 15 to 20 |
| 9.4 million, uneven, committed by the servers of ceeaef7 | 11.7, but its manifest exceeds the caches | 12.2 | 34 |

The run with 32 million uneven shards reached its time limit before its third repetition. It misses the target when cold: the scan loads about 6,500 pages (calculated), 256 at a time, and one thread verifies and decodes them.
Worker threads now verify and decode the pages of a version with 100,000 objects. For 2 million shards without statistics, in alternate runs on a busy machine, creation took 0.84, 1.37 and 0.99 s instead of 2.25, 2.14 and 2.15
when warm, and 2.7, 3.1 and 3.2 s instead of 4.4, 3.9 and 4.7 when cold, for a quarter more CPU time. The table's sizes were not measured again. A command that adds statistics to an old version would remove that scan.

The client of 1f1213b and the new one delivered the same samples in eight configurations, from manifests of an old writer and merger, a new writer with an old merger, and a new writer and merger.
Both releases' `verify` accepted the last two, and `diff` found no change between the first and the last. tests/python/loading/loader_states/orders.json keeps that release's output.

## A side effect

Lookups can now block on the source. The loader waited for its announcer before each batch, so a paused source would have stalled a step for a block that was needed 45 s later. See [loader overheads](loader-overheads.md).

## From creation to the first batch

`dataset_creation` takes one rank from creating a dataset to its first batch. A cold source answers in 20 ms.

| Shards | Warm, s | Cold, s | Memory, MiB | Pickle, KiB |
|---|--:|--:|--:|--:|
| 9.4 or 32 million, equal | 0.03 to 0.05 | 0.5 to 0.6 | 11 | 3 |
| 9.4 million, uneven | 0.24 to 0.27 | 0.7 to 1.1 | 17 | 44 |
| 32 million, uneven; two runs | 0.7 | 1.6 and 2.0 | 20 | 141 |
| 9.4 million without statistics; one run | | 12 | 34 | 1,882 |

A rank keeps no keys: it finds each sample in the manifest, so a prefix of millions of objects starts in a second or two. It scans the leaves that have no
statistics, as those of earlier releases. `keys` costs a lookup for each key. In a prefix of over 1,024 objects, `raw_pattern` is matched with most keys only at their first read.
