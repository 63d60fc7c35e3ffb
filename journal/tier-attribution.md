# Which tier `top` credits for a prefetched byte

## Problem

`top` credited the tier in which a demand read found its bytes. A job that announces its reads finds
them in memory, so a fully cold scan showed 8% from the source. A host with nothing but shared-memory
hits was not counted at all, because it had no slowest read.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Label each prefetch with its tier, and nothing else | When an owner loads a chunk well before the reader takes it, the label says peer |
| Keep the origin with each cached block until its first read | State in the cache, the arena and the protocol, for a display |
| Count every tier where it is read | A cold byte counts as source, peer and memory, so a cold scan shows a third |
| **Count the source where its bytes arrive; the caches divide the rest** | Chosen |

A prefetch into the reader's host moves its bytes from memory to the tier that served them. The source
gets the bytes that nodes and clients received from it. If the caches' rates then exceed the rest of the
throughput, they are scaled down to it.

The source's rate is a measurement. The split among caches is an estimate while owners load in advance,
since nothing says which cache passed those bytes on. The cold scan now shows 83 to 84% from the source:
4.15 of 4.93 MB/s. Why the rest shows as memory was not isolated; loads that precede the 5 to 10 s of the
rates would explain it.
