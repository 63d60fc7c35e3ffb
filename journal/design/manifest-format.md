# Manifest format

## Problem

One format must serve an 8-object checkpoint whose first byte is urgent, a 3 TB object, and 32 million objects
committed by 4,096 writers, with no process holding the whole manifest.

## Decisions made on paper

These alternatives were compared by arithmetic and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Leaf entry | One extent, keyed by key and offset | One object: the 49,000 extents of 3 TB would need a second kind of tree |
| Checksum table | One per 64 MiB segment, stored as four 16 MiB blobs | One per blob. 16 MiB blobs need four table reads per shard; 64 MiB blobs make each refused PUT cost 64 MiB and need 512 MiB for 8 uploads |
| Root | A page of up to 4 KiB inside the read plan | A reference, which costs one more cold round trip for every version |
| Object checksum | XXH3 | CRC-64, which S3 clients know. `--base` uses it to detect unchanged files, and all equally long files that end in their own CRC have the same CRC |
| Failed upload | Keep the blob and retry at the next wait | A permanent error, as first written: it made a retryable refusal impossible to retry |

## Sharing leaves

The merge references a leaf without reading it when no other input has a key in its range. Interleaved keys
defeat that, so they show what it gains (4,096 writers, on a heavily loaded machine):

| Objects | Contiguous ranges | Interleaved |
|---|---|---|
| 1 million | 0.32 s | 5.1 s |
| 10 million | 0.50 s | 57 s (one run) |

Adding one file to a base of 10 million objects took 0.17 and 0.22 s for the whole command.

## What failed

The first interleaved commit of 10 million objects failed with "no reply to a ping". With a leaf of every input
loaded, the merge suspended only for upload backpressure, and the client took the metadata node for dead. Yielding
every 1,024 steps fixed that.

The guess for an interleaved merge was under 1 µs an entry; it costs 5. The profile is flat, led by `memcmp` and
`GetExtent`, which points to cache misses: consecutive entries come from 4,096 different pages. Each entry also
repeats its segment, so the manifest grows about threefold. [manifest-merge.md](manifest-merge.md) describes
the parallel merge that replaced this one.

A reader of a million objects first appeared to use 159 MiB. That figure was `ru_maxrss`, which counts the
touched pages of the node's shared arena. Private memory peaks at about 40 MiB.
