# What stalled the pretraining benchmark

## Problem

`python -m bench.interfaces.pretraining` must stall at most 1%, at 95% of the rate of local files. Two runs stalled 5.7% and
22%, and the second saturated the source with single windows. All runs here used 12 cores of a shared 32-core machine, often
several at once. The load average was 150 to 270 unless it is given, so request counts say more than times.

## Prefetched windows displaced their blocks

The first guess was the killed peer: its blocks were announced again 6 s ahead, but their windows 11 s ahead. A run without faults
refuted that. The nodes' metrics showed buffers in all 87 MiB of each host's memory, since an 8 KiB window pins 24 KiB of pages.

| 160 steps, one run each | Stall | Longest wait within an epoch | Source MiB | Requests |
|---|--:|--:|--:|--:|
| Windows 11 s ahead of the workers | 22.9% | 10.1 s | 4,616 | 38,275 |
| The same without faults | 19.8% | 9.4 s | 4,422 | 33,314 |
| The same with faults, blocks repeated 16 s ahead | 22.0% | 7.5 s | 4,662 | 33,050 |
| Windows 2.8 s ahead | 8.5% | 0.35 s | 3,491 | 14,890 |
| Windows 1 s ahead | 6.2% | 0.11 s | 3,512 | 13,733 |
| No windows, only blocks | 5.1% | 0.04 s | 2,701 | 6,677 |

From the fifth row on, each rank has its own session, as under torchrun, which changes its share of a busy CPU.

A window whose block is announced needs only its last hop. The lookahead for that is now a second, which covers a failover, less
what the workers' queues cover. With steps of 0.1 s that second cost 12,915 requests against 8,933 and gained nothing
measurable. It stays, because a loader without workers has no other slack.

## Receiving a batch

The median step still waited 16 ms, and local files stalled 3.8%. PyTorch fetches a finished batch's descriptor from its
worker only on request. A thread now receives one batch ahead: 0.2 ms, and a stall of 0.9% instead of 5.1%. It also stops the
workers during the last step. It costs the memory of one batch, and an exit waits up to 5 s for a blocked worker.

## The start of an epoch

That left one wait, for the first batch of the second epoch.

| Change | Wait |
|---|---|
| Neither | 0.67, 2.06 s |
| The next epoch's first windows are announced, since a pass starts without a queue | 0.80, 0.89 s; 0.97 s at load 40 |
| Blocks are also repeated across the end of the epoch | 0.28, 0.37, 0.53 s at load 40 |
| Local files at that load | 0.45, 0.44, 0.39 s |

I blamed the CPU, because forking and reading were slow in a warm cluster too. But the wait stayed when the load fell, and 0.5 to
0.8 s of it were the first read. The repeats stopped at the epoch's end, so nobody loaded the killed owner's share of the next group.

Starting the next pass's workers early would hide the rest. It was not built: PyTorch draws their seed from the global generator,
and copies the dataset and `collate_fn` when the pass starts, so programs would behave differently.

## Results

Default arguments, three runs at the same time, at load 35 to 40. Each delivered 3,200 MiB, and every token was checked.

| Stall | Stall of local files | Rate / local files | Source MiB | Requests |
|--:|--:|--:|--:|--:|
| 0.37% | 1.38% | 0.998 | 3,386 | 7,209 |
| 0.50% | 1.40% | 0.999 | 3,368 | 7,004 |
| 0.62% | 1.28% | 0.998 | 3,394 | 6,701 |

Before the last change, two runs stalled 0.85% and 0.92%, and one before the last two 2.5%. `shuffle="full"` stalled 90% of 16 steps.
Neither conda-forge nor Debian had MosaicML Streaming or litData, so neither was run.

Other sizes, one run each within one epoch, before the last change:

| Window | Batch | Step | Stall | Stall of local files | Rate / local files |
|---|--:|--:|--:|--:|--:|
| 1 KiB | 2,048 | 0.5 s | 0.21% | 2.2% | 1.01 |
| 256 KiB | 16 | 0.5 s | 0.06% | 2.2% | 1.02 |
| 8 KiB | 32 | 0.05 s | 0.57% | 11.1% | 1.20 |
| 8 KiB | 2,048 | 2 s | 0.03% | 0.4% | 1.01 |

An earlier run of the first row, at load 230, stalled 14%. A reader of such windows then spent 35 µs a window on a CPU and 111 µs
waiting for one. Three more runs are void, because another program exhausted the machine's memory.

## Misses

- **A batch of half a group stalls when an epoch starts.** The last row stalled 3.2% and 13% across an epoch's end, 7.1% without
  faults, and 1.3% with caches of 95% of the data. The workers fill their queues with 2.5 groups at once, from full caches, and the
  source is then saturated with single windows. Which eviction loses their blocks was not isolated.
- **The first steps announce too many windows**, probably because the step time starts at 0.1 s. In those runs buffers filled the hosts'
  memory for 25 s, and the queues hid it.
- **A full cache loads only its buffer allowance ahead**, which is under a second of this job. A 3 s pause of the source stalled a step
  for 0.83 s in one run, and not at all in another.
- **Requests average half a MiB here.** Small caches have small stripes, and each fault adds a burst of single windows. A cold scan of
  1 GiB into two caches of 2 GiB took 678 requests, of 1.5 MiB on average, and `top` credited all of it to the source.
