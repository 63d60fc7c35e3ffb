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

## Batches of half a group

Batches of 2,048 windows with steps of 2 s stalled 3.2% and 13% across an epoch's end, 7.1% without faults, and 1.3% with caches of 95% of
the data. The source's requests and a host's buffers, sampled for each step, showed two faults in the loader:

1. The initial step time of 0.1 s announced the windows of six batches beyond the queues, whose buffers filled all 86 MiB of a host's memory for 16 s.
   A loader with workers now waits for a measured step time. The first ten steps fell from 7,503 requests to 2,265, 2,824 and 2,868.
2. Deadlines assumed one request a step. But the queues drain for five steps at the end of a pass, and the next pass requests five batches at
   once. The next epoch's first deadlines were 10 s early, and nothing was repeated in that time. Deadlines now follow the queues, and those steps announce too.

| 46 steps on 4 cores, one run each | Faults | Stall | Wait at the epoch's start | Requests |
|---|---|--:|--:|--:|
| Before | No | 3.6% | 3.4 s | 11,984 |
| Both changes | Yes | 2.8% | 2.6 s | 11,802 |
| Both, without announcing the windows of the next epoch's first batch | No | 2.7% | 2.5 s | 8,624 |
| The same | Yes | 1.9% | 1.7 s | 9,125 |
| Local files | | 1.0% | 0.6 s | |

I expected the second change to remove the stall, but these runs do not show a gain beyond the noise. With default arguments, the benchmark
stalled 0.75% with 5,409 requests, and 0.75% with 5,769 without those windows. They are still announced.
Three runs at once, two of which repeated the blocks every 0.1 s at the start of a pass, overloaded the 4 cores and stalled 13 to 22%.

## Misses

- **A batch of half a group still stalls when an epoch starts.** The workers request 2.5 groups at once from full caches, and two steps send 2,000 to
  2,800 requests for under 400 MiB. By the code, an owner keeps no announcement for a block that is resident, and an eviction for a due load ignores that its
  victim is announced. Each window of that victim is then a request. No experiment has confirmed this.
- **A full cache loads only its buffer allowance ahead**, which is under a second of this job. A 3 s pause of the source stalled a step
  for 0.83 s in one run, and not at all in another.
- **Requests average half a MiB here.** Steps without a fault or an epoch's start average about 0.9 MiB, since a full cache admits one chunk of 1 MiB
  at a time. Each fault adds a burst of about 700 single windows. A cold scan of
  1 GiB into two caches of 2 GiB took 678 requests, of 1.5 MiB on average, and `top` credited all of it to the source.
