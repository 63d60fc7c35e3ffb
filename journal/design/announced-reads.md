# Owners load announced reads in deadline order

## Problem

A job knows its future, and the engine used that only to fill a small buffer on the reading host. At 3cccc37:

| Scenario | Result | Bound |
|---|---|---|
| `announced_switch`: cold data, announced 20 s early | 4.7% stall, after an idle source | None |
| `cold_first_step`: 48,000 small packed files, 1,600 requests/s | First step 2.3 s, wall 31.3 s, 48,394 requests | 0.5 s, 24.5 s |

All figures are single runs with TLS on an 8-core machine, unless a range is given.

## Design

The client resolves an announced range to chunks and sends them through its node to their owners, in batches. Each owner
loads its share in deadline order while its cache has space. The host's own prefetch, the last hop, starts 2 s ahead.
That alone took `announced_switch` to 0.06%.

## The first step got worse before it got better

The guess was that deadline order would protect the first step by itself. It did not.

| Step, each on top of the previous | First step, s | Wall, s | Requests |
|---|--:|--:|--:|
| 3cccc37 | 2.3 | 31.3 | 48,394 |
| Owners load and merge announcements | 2.5 to 5.2 | | |
| Metadata goes first, and a load is never due within 1 s | 2.3 to 4.7 | | |
| A fetch inherits the deadline of a read that joins it | 1.24 | 26.7 | 11,976 |

A trace of the slowest read showed a priority inversion. The read had joined a merged load with a late deadline, and
raising it to the demand *class* kept its position by *time* in the source's queue. Deadlines are now signed on the wire,
so overdue requests keep their order, and an earlier deadline is forwarded over every hop.

Unannounced reads needed an order too. Hosts issue steps 0 to 2 at once, and first come, first served mixed one host's
step 2 with another's step 0. A read's deadline now grows with its version's backlog. Without announcements, the first step
took 1.71 s with that rule and 1.07 s once it was inherited too. Without any prefetch it takes 0.84 s.

## Merge rules

"Load announced reads into their owners' caches in deadline order" has all of them behind switches, and
"Keep the merge rule with the shortest wall time" removes the losers.

| Rule | First step, s | Wall, s | Requests |
|---|--:|--:|--:|
| Loads and prefetches merge; 32 MiB of loads in flight | 1.24 | 26.7 | 11,976 |
| 8 MiB in flight | 1.18 | 26.7 | 10,416 |
| Requests of at most 512 KiB | 1.15 | 25.8 | 16,321 |
| A load keeps its deadline even if it is within 1 s | 1.55 | 27.0 | 11,815 |
| Waiting reads merge too | 1.33 | 28.0 | 9,223 |
| The same with 8 MiB in flight | 1.34 | 28.0 | 7,969 |

Only the last two rows reach the target of 9,600 requests, and they lose 1.3 s of wall time: the first steps then wait for
bytes that are needed 20 s later. Wall time won. 16 MiB in flight was kept, which is two stripes.

Two mistakes were caught by tests. Merging across a chunk that nobody had requested read 1 MiB twice in a herd, so gaps
merge only inside a chunk. And a large announcement that made room by evicting other announced hits took 262 requests instead of 16.

## Processors have no deadline queue

With 24 to 32 hosts on 8 cores, the first step of a warm job (`bench.sweep` seed 8014) took 3.4 to 5.2 s, and 0.92 s without
prefetch and announcements. Raw TCP took 0.64 s. All cores are busy, 60% of the time in the kernel, and no function
of Tidepool has 1% of the profile. The hosts with small batches go on to their later steps, and the scheduler gives them the same share as the
slowest host's step 0.

| Change | `cold_first_step`: first step, s | Stall, % | Requests | Seed 8014: first step, s |
|---|--:|--:|--:|--:|
| None | 1.52, 1.20 | 5.6, 6.1 | 10,872, 11,115 | 5.2 |
| **Kept:** announcements wait up to 1 s for unfinished reads | 1.17, 1.06 | 5.9, 6.8 | 11,369, 10,881 | 3.6 |
| A request counts as 256 KiB instead of 64 in the job's window | 1.09, 1.59 | 3.9, 2.1 | 13,351, 13,409 | 3.7 |
| Both | 1.08, 1.11 | 3.5, 2.9 | 13,452, 13,773 | 3.4 |

The larger cost was dropped: on 23 seeds, run in pairs on one machine, it shortened 10 first steps and lengthened 13, and
it lowers the concurrency of small reads on a small node to 32.

## Source bytes with a full cache

`bench.sweep` seed 9602 (`--features none`) once read 9,778 MiB from the source, against 5,163 MiB at 3cccc37. There are two causes.
A figure is one run, some with TLS. All but those two and the 5,909 are from a shared machine.

| Seed 9602, source MiB | Now | 3cccc37 |
|---|--:|--:|
| No faults, no announcements | 3,562 | 3,518 |
| No faults | 4,817 | 3,898 |
| Faults, no announcements | 4,694 | |
| Faults, and under 1% stall | 5,735, 5,853, 5,909 | 5,163 |
| Faults, and 5% stall | 9,778 | 7,946 |
| No faults but a paused reader, which stalls two steps by 0.8 and 1.2 s | 6,366, 6,689 | 5,084 |

**Announcements cost 35% here, and cost 11% at 3cccc37.** The dataset is a little larger than the caches, so misses are few, and each
load by an owner evicts a retained extent: 3,890 MiB were evicted instead of 657. Which part of that causes the misses was not isolated.
Of 16 other seeds that both builds finished, two with announcements read more, by 5 and 16%, and five read less.

**A short fault leaves a long lead time**, in both builds. After three late samples, `PrefetchSchedule` adds twice the latest
deviation, which has a half-life of 120 s. In a trace with the paused reader, deviations of 16, 13 and 752 ms gave 1.5 s. The prefetch
buffers then displace retained data: the bad run still read 400 MiB/s after its faults had ended, and a good one about 180.
Whether the slow link stalls enough steps in a row differs between runs.

Every more cautious rule stalls a job that needs the lead time. The last column is the mean of seeds 1 to 20 of `simulate_epochs
--hosts 4 --data-mib 1024 --steps 100 --announce-steps 8 --prefetch-steps 0 --sigma 1 --source-p99-ms 400`.

| Increase of the lead time | Paused reader: source MiB | Long latency tail: stall, % |
|---|--:|--:|
| **Kept:** twice the latest deviation | 6,366, 6,689 | 6.8 |
| Twice the median of the three | 6,058 | 8.3 |
| Twice the latest, but at most the lead time or twice the smallest | 5,638 | 8.8 |
| Twice the smallest: "Raise the lead time only by the deviation of three samples", reverted by "Raise the lead time by the latest deviation again" | 5,228 | 11.8 |

A faster decay of a lead time that was raised only once was not tried.

## Regressions against 3cccc37

These runs used 8 cores of a shared machine.

**Owners loaded the misses of a running scan into full caches.** Each load added a hop and evicted a retained extent. A nearly full
cache now loads only for a dataset that jobs have yet to read, or to merge requests. That removed the pool's borrowed state and its
count of untouched bytes.

| Seed 9602 without faults | Source MiB | Received / read | Evicted MiB |
|---|--:|--:|--:|
| 3cccc37 | 3,802 | 1.02 | 601 |
| Before | 4,744, 4,725 | 1.13, 1.14 | 3,900, 3,943 |
| Loads evict the lowest score, announced or not | 4,640 | 1.12 | 3,620 |
| Loads evict nothing | 3,993 | 1.04 | 687 |
| **Kept:** nor do they take the space that buffers have returned | 3,917 | 1.03 | 557 |

The choice of the victim, which was the first guess, explains little. In eight seeds of the simulated job with a long latency tail,
the stall fell from 8.0 to 7.0% (3cccc37: 6.4%). Without the tail, it rose from 0.68 to 0.76% (1.05%). The exception for merged loads
was added after these runs, and its own cost was not measured.

**The fetch pacer split stripes.** In `request_limited_source`, 213 of 768 stripes took several requests, most often 7 MiB and then 1 MiB.
A queue admits a stripe up to twice its capacity, and buffers in use halved the pacer's to 4 MiB. It now keeps a stripe. That alone took one run
from 33.5 s and 2,423 requests to 29.3 s and 2,131, and changed the simulated source bytes of large reads by 0.1 point.

| Both changes and the next section's | 3cccc37 | Now |
|---|--:|--:|
| Seed 9602, alternating: source MiB | 6,915, 8,011, 6,573 | 5,813, 5,550, 8,359 |
| Its stall, % | 5.4, 7.2, 3.8 | 5.6, 0.7, 7.6 |
| `request_limited_source`, alternating, s | 31.0, 30.7, 33.4 | 29.5, 28.6, 29.9 |
| `training_job`, 16 hosts and 44 steps, both at once: source MiB | 3,105 | **3,225** |
| Its bytes received / read | 1.187 | 1.196 |
| `cluster/training_job`, 24 hosts, no faults: source MiB (870 and 896 before) | 854 | **896**; 844 with only the kept rule above |
| Its bytes received / read (1.18 and 1.19 before) | 1.13 | 1.12 |

Both training jobs lost their extra hop, but single runs do not show that their source bytes fell. They still get fewer regional hits
(638 against 728 MiB, and 119 against 234), which was not isolated. In one run each, `announced_switch` stalled 0.12% beside another job,
`restart_with_spare` restarted in 2.73 s, and `cold_first_step` took 1.05 s to its first step, 26.8 s in all and 11,095 requests.

## Prefetches delayed the first step

Of seeds 9600, 9601 and 9603 to 9614 without features, 3 met every limit. 10 missed the limit on the first step, 6 that on source bytes and
1 that on stalls. Nine of the 10 announce reads: announcements waited for unfinished reads, but the host's own prefetches did not.
They now wait too, until the job reads its first announced range.

| First step, s | Before | After | Limit |
|---|--:|--:|--:|
| Seed 9605, 6 steps, alternating | 1.06, 1.35, 0.97 | 0.95, 0.95, 0.93 | 0.66 |
| Seed 9611, unpaired | 1.80 | 1.30 | 0.88 |
| Seed 9612, unpaired | 4.03 | 2.59 | 0.73 |

Unpaired runs are weak evidence: seed 9605 took 1.63 s in the sweep. All three still miss, and no new seeds were run.

## What is left

`cold_first_step` misses 0.8 s and a fifth of the requests. The source's request limit alone takes 0.5 s, its p99 latency 0.12 s,
and metadata reads come before any data. 42% of the CPU is idle. Later steps still cost 0.3 s, probably because their requests
reach the source before the slowest host has its metadata.
