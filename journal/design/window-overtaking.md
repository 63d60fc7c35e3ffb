# A due read overtakes the reads in its window

## Problem

The first step of a cold job with large objects took as long as all its prefetched steps together. In sweep seed 42004 (16 hosts, one object of 15 MiB a step,
4 steps ahead), the median host was ready after 0.3 to 0.4 s, and the last after 1.3 s.

A log of every wait in a `FairQueue` showed reads that were due after 54 ms and waited for 1.1 s, nearly all in their own client's window of 16 MiB. It is a priority inversion.
A read asks for a slot once its checksums have arrived, which happens in any order. Later steps' reads took the slots, and the source, which serves the earliest
deadline first, served them after every other host's earlier steps.

## Options

| Option | Outcome |
|---|---|
| Grant slots in the order of issue | Not built: one late table would leave the link idle, and a peer's queue has no order of issue |
| The holders inherit the waiter's deadline | Not built: a message for each holder on each hop, and their bytes would precede other hosts' due reads |
| **Permits with a later deadline do not count against a request** | Chosen. A request holds no memory until its bytes arrive |

Deadlines count as later from 50 to 100 ms on, so reads that are issued in order never enlarge a window. A job's window relies on the engine's total for its bound.
That total, and the queues for peers' misses and source reads, apply the rule within their existing reserve of half their size. The limits on a source's concurrency do not, because they are its backpressure.

## Result

| Seed 42004, first step, s; the limit is 0.88 | Before | After |
|---|---|---|
| Busy machine, 6 steps without faults | 1.28, 1.31, 1.28, 1.23 | 0.46, 0.50, 0.39 |
| Idle machine, the whole job | Not run | 0.37 |

## The same inversion in batches

On 4 cores, the first step of seed 42001 (24 hosts, ranges of 182 KiB, half of its data) became as slow as all five of its steps. I suspected the rule above, but the
[batches of small hits](batched-hits.md) were the cause. The large reads' queues shrink the batch window, through which the small pieces at chunk boundaries then arrive late.
Checksum tables also joined the front of that queue, so the first step's went last.

| First step, s | Last host | Median host |
|---|---|---|
| Before batches | 3.5, 6.5, 4.1, 6.7 | 2.0, 2.7, 2.4, 3.2 |
| With batches | 6.2, 6.6, 6.5, 6.6 | 5.8, 6.2, 6.1, 6.3 |
| The same without overtaking | 6.5 | 6.3 |
| Only: no batch while most of a dataset's reads are large | 6.5, 6.8 | 6.2, 6.4 |
| Only: metadata keeps its order | 5.9, 5.6 | 5.6, 3.6 |
| **Both** | 5.5, 4.4, 4.2 | 3.0, 3.4, 3.2 |

With enough cores, it took 0.5 to 0.6 s with and without batches.
