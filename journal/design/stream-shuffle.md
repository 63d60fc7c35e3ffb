# A shuffle that gives each block to one rank

## Problem

In a large job, the [block shuffle](block-shuffle.md) spreads a block over as many ranks as it has windows. Each window is then a request to another peer, for 300 to 470 µs of CPU time.
Its group of 512 blocks is also the whole global batch of such a job, which mixes poorly. The order must stay a function of the position alone.

## Options

| Option | Result |
|---|---|
| Keep the order, and divide each step's samples among the ranks by block | Not built. The global batch would stay the same, but a rank's positions would no longer be a `range`, on which the Lightning and Accelerate resumes rely. It would not mix better |
| Take the stream count from the first run's world size, as MosaicML Streaming does with its nodes | Rejected: the order would depend on the world size |
| One fixed stream count | Rejected. 131,072 streams keep 128 GiB in use, and 1,024 give a large job no block of its own |
| Eight successive positions from one stream, for the ranks of a host | Not built. A batch would come from an eighth as many blocks |
| Position *p* reads stream *p* mod *S*, where *S* follows from the size of the data or is an argument | Chosen |

A stream is one of *S* equal parts of the permuted block sequence, so the epoch needs no special last group. Windows are permuted within each block. Blocks have 1 MiB, so that 1,024
streams take as much cache as a group. If the world size divides *S*, the rank announces its blocks to its own host instead of its windows. With steps of 0.2 s, a host received 2.3 MB to deliver 2.1 MB.

A property test found one mistake: after a resume with a global batch smaller than *S*, the blocks of the streams outside that batch were never announced.

## Quality

`python -m bench.interfaces.shuffle_quality`: the topic distance of one batch, and of 32 successive ones. Lower is better. No model was trained to compare losses.

| Data | Batch | Block | Streams | Full |
|---|--:|---|---|---|
| 2 GiB | 1,024 | 0.174; 0.104 | 0.130; 0.081 | 0.048; 0.009 |
| 2 GiB | 65,536 | 0.073 | 0.055 | 0.005 |
| 64 GiB | 1,024 | 0.082; 0.067 | 0.048; 0.048 | 0.048; 0.008 |
| 64 GiB | 65,536 | 0.067; 0.013 | 0.048; 0.010 | 0.006; 0.001 |
| 600 TB | 1,024 | 0.082; 0.067 | 0.049; 0.010 | 0.048; 0.009 |
| 600 TB | 65,536 | 0.066; 0.016 | 0.010; 0.009 | 0.006; 0.001 |

It is better than the block shuffle in every row, so the manual recommends it. One rank's batch is less diverse: at one stream a rank it comes from one block, which matters only to statistics that are not reduced over the ranks.

## CPU time

`python -m bench.interfaces.shuffle_cost`: 16 hosts with TLS, batches of 16 windows of 16 KiB, and 128 ranks, of which one host runs two. Microseconds for a window, in three alternate runs:

| | Nodes | The client's other threads | Its calling thread | Total |
|---|---|---|---|---|
| Block | 292, 295, 268 | 62, 64, 65 | 63, 62, 63 | 417, 421, 395 |
| Streams | 72, 53, 76 | 39, 33, 40 | 56, 52, 59 | 167, 138, 175 |

The ratio is 0.33 to 0.44, and for the nodes 0.18 to 0.28. The target was 0.2. The calling thread copies the window and converts it to int64 in either order, which alone is 0.14 of the old total.
About half of the other threads' time is the Python announcer, which runs once a step. This is no run of 4,096 hosts: here a batch has about one window for each owner too, but a sixteenth of the data is local.

With a cold cluster, a paused peer and a killed one (`bench.interfaces.pretraining`, 80 steps, one run on a busy machine), both orders stalled under 0.2% and made about 1,650 source requests.

## Limits

- At 600 TB, the first step touches 32 GiB of blocks instead of 1 GiB.
- In a mixture, a source's positions have no fixed relation to the ranks, so each window is again a request. Drawing a source for each block of a stream would keep the locality,
  but a change of weights would then have to finish the open blocks under the old weights. It needs a new mixture order.
