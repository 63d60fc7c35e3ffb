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

## What is left

`cold_first_step` misses 0.8 s and a fifth of the requests. The source's request limit alone takes 0.5 s, its p99 latency 0.12 s,
and metadata reads come before any data. 42% of the CPU is idle. Later steps still cost 0.3 s, probably because their requests
reach the source before the slowest host has its metadata.
