# Which tier `top` credits for a prefetched byte

## Problem

`top` credited the tier in which a demand read found its bytes. A job that announces its reads finds
them in memory, so a fully cold scan showed 8% from the source. A host with nothing but shared-memory
hits was not counted at all, because it had no slowest read.

## Options

The last was built first, and the second was added to it later.

| Option | Why not |
|---|---|
| Label each prefetch with its tier, and nothing else | When an owner loads a chunk well before the reader takes it, the label says peer |
| Keep the origin with each cached block until its first read | State in the cache, the arena and the protocol, for a display |
| Count every tier where it is read | A cold byte counts as source, peer and memory, so a cold scan shows a third |
| **Count the source where its bytes arrive; the caches divide the rest** | Chosen |

The source gets the bytes that nodes and clients received from it. If the caches' rates then exceed the rest of the
throughput, they are scaled down to it. That showed 83 to 84% of the cold scan for the source.

## Loads that precede the rates

Once owners loaded a minute ahead, the same scan showed 0%: its source was idle after 8 s, and the rates cover 5 to 10 s.
The guess that the origin of a block needs state in the cache and the protocol was wrong. A node keeps a bounded map from
chunks that it loads early to their tier. The first read removes the blocks: a peer gets the tier in the reply's existing field, and a
local read moves its bytes from memory to that tier. The source's row is the larger of what it sent and what was read of that.
The scan now shows 95% after 12 s.

Crediting the source with any unread bytes of the last minute needs no map, but would show a scan after `warm` as cold.

The result is still an estimate. A chunk has one tier, the slowest of its loads, and a process that did not prefetch a chunk itself
reports its hits only when it reads the chunk's end.
