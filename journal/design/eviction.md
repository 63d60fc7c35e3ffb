# Eviction

## Problem

An epoch is larger than the cache. LRU then gets no hits, and S3-FIFO gets its hits in one stretch of
the epoch, so the source sees all of the traffic for the rest of it. A trace model had shown that
ranking by a dataset's read rate and then by a stable hash is optimal for scans, but trails S3-FIFO
on Zipf 0.9 (75.0% against 78.2%). The policy has to do both without hints.

The trace figures below are hit percentages from `eviction_traces`, with 20,000 chunks a dataset and
a cache of 30%.

## Telling scans from skewed reads

| Attempt | Zipf 0.9 | Scan with a few hot chunks | Scan after interrupted epochs |
|---|--:|--:|--:|
| S3-FIFO, for reference | 77.9 | 58.2 | 16.5 |
| 1. Skewed if the counts vary; shrink each count one read toward the mean | 77.5 | 52.9 | not run |
| 2. The same, ranking skewed datasets by the plain count | 78.3 | 52.9 | not run |
| 3. Exclude outliers from the variance | 78.3 | 64.6 | 21.3 |
| 4. Skewed if a hit has a higher count than a random resident | 78.3 | 57.0 | 29.8 |
| 5. The same, and misses decay the evidence (chosen) | 78.3 | 64.1 | 29.8 |

Ranking by count thrashes on a scan: the chunk that was just read has the highest count and the most
distant next read. So everything depends on not mistaking a scan for skew.

I assumed that unequal counts mean skew. They do not: a job that restarts mid-epoch leaves unequal
counts that predict nothing, and attempt 3 lost a third of its hits there. Attempt 4 measures the
prediction directly. It had a stable wrong state, in which a misjudged scan gets no hits and so no
evidence; attempt 5 removes it.

Count half-lives of 6, 12, 24 and 48 cache sizes gave 74.5, 73.6, 72.8 and 72.4 after the popular
chunks change, and 57.2, 58.4, 58.8 and 59.0 on steady Zipf with a 5% cache. I kept 12. Those runs
judged a candidate by its count before the current read; including that read gave 74.4 at 12.
S3-FIFO remains about one point ahead while the ranks change.

## The regional tier

The first plan was a flag in each request that says whether the host retains the chunk. I rejected it
on paper: while hosts fill, they accept everything and evict most of it later, so the flag is wrong
for much of the first epoch, and the regional tier needs a second epoch to converge. Ranking in the
opposite hash order needs no message and converges in one.

Both tiers still kept a restored checkpoint. A regional node now predicts from the member list which
ranks the hosts keep, and evicts for those only after a second miss.

## A one-time scan beside another job

In `shared_cache` on 8 hosts, the scan's reads per byte exceed those of the other job's least popular
ranges, so it displaced them: that job read 455 MiB from the saturated source. This is right for the
hit ratio only if the scan repeats. Scoring a first pass at an eighth cut it to 6 MiB (one run each).
It costs one point where the scan does repeat: 41.8 to 40.8 on scan plus Zipf.

## Buffers decide the scenario

On traces the policy is within 0.1 point of the optimum, but `cyclic_scan` read 1.18 times its bound
from the source. Logging each node's buffer peak showed why: a host retains its capacity minus its
largest buffer use of the epoch. Single runs on 6 or 8 hosts:

| Change | Source bytes / bound |
|---|--:|
| Withhold the peak plus a sixteenth of memory | 1.184 |
| Withhold the larger of the two | 1.162 |
| Read-ahead limited to 4 MiB instead of 32 MiB | 1.072 |
| Buffers no longer escape to the heap (see [cache-memory.md](cache-memory.md)) | 1.094 |

I first suspected partly received chunks, which both the owner and the reader pin. The cause was
read-ahead: a reader that consumed 16 MiB/s had peaks of 20 to 25 MiB. The client now limits the
window to 250 ms of the reader's rate.

Remembering the peak for 2 to 4 s instead of 10 to 20 s gave 1.084 against 1.089 on one seed, and
returns memory sooner after a restore, at twice the admissions. I kept the shorter time.

## What a restart costs the dataset

In `warm_restart`, the dataset's misses rise by about 1,100 MiB in the epoch after an 800 MiB checkpoint is
published and restored. I expected an error in the policy. One run with each node's retained size and buffer
peak logged showed none:

| Epoch | Source MiB | Cause of the difference |
|---|--:|---|
| Before the publish | 2,872 | |
| After the restore | 3,947 | The checkpoint, and the restore's buffers |
| The next one | 3,476 | The checkpoint |

The cache is full, so one copy of the checkpoint must displace 800 MiB for as long as it stays. The regional
tier kept no second copy. The 470 MiB between the last two rows are 15 MiB a host: the four hosts that I
inspected had buffer peaks of 17 to 30 MiB during the restore, and of about 11 MiB in a steady epoch. The first
row also follows a burst, that of the warm-up, which is why the last row is only 600 MiB above it.

A chunk gets a hit only if it stays for a whole epoch, so no policy can do better than the smallest capacity in
that time. Two ways to avoid the 470 MiB were rejected on paper. A smaller window would leave fewer than the 16
chunks in flight that the relay trees need. Taking the buffers from checkpoint chunks that were already restored
would make a second restart cold. The cost does not grow with the cache or the checkpoint: it is 8% of these
192 MiB hosts and 0.001% of a host with 2 TiB.

## Jobs that follow each other

Two scenarios were written after the policy was tuned. Source MiB, one run each:

| Scenario | LRU | S3-FIFO | Rate-ranked | With reuse windows |
|---|--:|--:|--:|--:|
| `curriculum` | 10,537 | 10,059 | 9,218 | 9,409 |
| The same with another seed | | | 9,210 | 9,176 |
| `staggered_scans` | 5,659 | 9,126 | 9,477 | 5,886 |

In `staggered_scans`, three jobs read one dataset in the same order, 5 s apart. The policy assumed that a chunk
of a scan that was just read has the most distant next read, and here it has the nearest. The source was
saturated and the jobs stalled 9 to 12%, against 0.1% with LRU.

Each dataset now has a histogram of the time between two reads of an extent. It gives the hits per byte and
time of retaining every extent for a window after each read. If some window beats a fixed subset by half, the
extents inside it score that rate. A lone scan never qualifies, and independent orders of one dataset at best
tie, so the other traces did not change.

Switching a whole dataset to LRU was rejected on paper. The residents are then a biased sample, so the policy
could not tell when to switch back, and LRU has no hits once the lag exceeds the cache. Inside a window the stable
rank still breaks ties: three jobs that are too far apart get 29% on a trace, and 7% with LRU. The price is 4
more bytes for each entry of the read history, and flash writes for all data that passes through a window.

## Skew must be significant

The skew is a mean of the samples of half a capacity. A cache of 84 MiB has a few hundred, so its standard error is several times the threshold of 0.005. A plain scan then
kept being ranked by count, which evicts the extents that it has yet to read. Ranking by count now starts three standard errors above the threshold, and ends at the threshold.

| | Before | Three errors in both directions | Kept |
|---|--:|--:|--:|
| Simulated ranges of 182 KiB on such caches: source bytes / read | 0.646 | 0.615 | 0.619 |
| Sweep seed 42001 on a busy machine: evicted MiB; source MiB | 2,329; 11,287 | | 710; 11,117 |
| Hits of 60 cached chunks, %: interrupted epochs; three jobs | 26.3; 25.5 | 30.0; 29.4 | 30.0; 29.4 |
| Zipf 0.6; Zipf 0.9 | 51.7; 68.2 | 47.0; 64.4 | **48.9**; 68.5 |
| The same with 180 chunks | 54.8; 72.1 | 53.2; 71.1 | 54.8; 72.1 |

## The score in full

- In a scanned dataset, all extents have the dataset's recent reads per byte, and a stable hash of
  their stripe breaks the tie. The cache keeps a fixed subset of whole stripes, which gives the best possible
  hit ratio (cache ÷ dataset) and spreads the misses evenly over the epoch, in any read order.
- An extent with an announced read is evicted last. In later passes of a scan, one that was just read is evicted
  before one that has waited long for its read, so a burst of buffers costs hits only while it lasts.
- If the extents that get hits have significantly higher read counts than the others of their dataset, the dataset
  is skewed, and each extent scores its own count. A few very popular extents in a scanned dataset do
  so too.
- If jobs follow each other through a dataset, as in a parameter sweep, many reads repeat after a similar
  time. The policy learns that time, and retains each extent for that long after a read if this clearly gives
  more hits than a fixed subset.
- In a nearly full cache, a small extent takes free space only if its stripe belongs to that subset or it
  outscores a resident. Others would be read in whole blocks, relayed, and evicted before their next read.
- A dataset in its first pass scores a fraction of its rate, because the pass may be its only one.
- A dataset's score falls quickly when its reads stop, so a new dataset owns the cache by its second
  epoch. Time is counted in bytes read: an idle cache forgets nothing.
- An extent that a scan keeps skipping, as after its stripe moved to another owner, is evicted first.
- Reads of a block within a few seconds count once, so a herd is one read. A restore displaces its own
  size and its buffers, and the dataset regains that space over the next epochs.
- Regional nodes use the opposite hash order. They keep what the hosts reject, without being told.
