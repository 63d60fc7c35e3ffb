# Block shuffle, announcements by time and mixtures

## Problem

A fully shuffled window is one source request. With 500 requests a second and a cache of 60% of the data, a
job stalled 64 to 69%. The dataset also announced only 128 windows, whatever the step rate.

## Order

The order must be a function of the position with no memory, and must not depend on the world size.

| Option | Result |
|---|---|
| Give each rank its own blocks, as MosaicML Streaming does with "canonical nodes" | Not built. A block then travels to one host only, but the order depends on a node count that is fixed for the run, and a position is no longer a prefix of one order |
| Lanes that each change blocks at another time | Not built. The source load is smoother, but deadlines smooth it already, and a rank would see the same lanes whenever the world size divides their number |
| Permute blocks, then permute the windows within each group of blocks | Chosen. It reuses the Feistel permutation twice |

The partial last block would always end the epoch, so the permuted sequence is rotated by a random number of blocks. Groups have equal
lengths, so that the last one is not tiny. The state names both lengths, so the constants can change without breaking a resume.
They are in the value of `shuffle`, since `dcp.load` refuses a checkpoint that lacks a key of the current state.

`python -m bench.interfaces.shuffle_quality`: batches of 1,024 windows of 8 KiB, from 64 MiB shards that each hold one of 16
topics, which is the worst case for blocks. The figure is the total variation distance of a batch's topics from the
dataset's. Unshuffled it is 0.938.

| Data | Group | Full shuffle | Blocks of 1 MiB | Blocks of 2 MiB |
|---|---|---|---|---|
| 2 GiB | 128 MiB | 0.048 | 0.131 | 0.174 |
| 64 GiB | 1 GiB | 0.048 | 0.067 | 0.084 |
| 600 TB | 1 GiB | 0.048 | 0.067 | 0.080 |

Blocks of 1 MiB mix better, but blocks are not aligned to stripes, so their requests would average less than a MiB.
A larger group mixes better too. Its price is cache space, and a wait for the whole group at each start of the job, so it stops at 1 GiB.
No model was trained to compare losses.

## Announcements

The training process announces, because it outlives the workers and can look into the next epoch. One rank announces each block,
45 s ahead. If every rank did, the announcements of a job would grow with the square of its size. Each rank announces its
own windows a quarter as far ahead, for the last hop. With equal horizons, one rank's windows would race another's block to the source.
That was still too far: see [pretraining-stalls.md](pretraining-stalls.md).

The lookahead grows by 16 batches a step, so that a look at one batch loads little. The requests with which
workers fill their queues are not steps: counted as such, they give a step time near zero, and deadlines that have passed on arrival.

## The stall with 13 s of windows fetched

A 3 s pause of the source stalled a step for 2.4 s. Timing each read showed that one window of the batch, announced 8 s earlier, had never been requested.

| One client announces 2,048 or 4,096 windows, waits 7 s, and reads them with the source paused | Missing windows |
|---|---|
| It reads nothing meanwhile | 0 in each of 5 runs |
| It reads the first 960 meanwhile | 3, 4, 4 |
| The same, with a node that ignores reports of shared-memory hits | 0, 0, 0 |

A report of a hit named only the chunk, so the node released every prefetch in that chunk, and reported those in flight as
complete. The first guess, that deadlines of zero made the data expire, was wrong: the first row has such deadlines.
The commit "Report the blocks of a local hit, not only its chunk" fixed it. The same pause now delays a step by 0.01 to 0.04 s.

## A failed owner

Reads skip a failed owner for the regional node, but its announcements were dropped, so each window of its blocks was a source
request. They now go to the regional node too. In the simulator, 32 of 32 announced MiB are then loaded ahead, against 28 and 30.

## Mixtures

A draw's source and its count within that source must be computable for any position, since a rank needs every
`world_size`-th draw only.

| Option | Result |
|---|---|
| A random source for each draw | The count within a source needs all earlier draws |
| A table for the whole run, as in Megatron's blended dataset | Memory and start time grow with the run |
| `floor(n × weight)` | Exact, but periodic: with equal weights and two ranks, each rank sees one source |
| The same, with a hashed position within each period, in a binary tree of sources | Chosen. Counts stay within the tree's depth of their shares |

A state holds the position at which the weights took effect, and each source's count there. Other weights start a new
such origin, so every source continues with its next sample.
