# Buffers that displace retained data

## Problem

Random jobs read 14 to 30 points more from the source than a perfect cache, and `mixed_objects` stalled 37%. An
extent gets a hit only if it stays for a whole epoch, so a host retains its capacity less its largest buffer use.
In `simulate_epochs`, hosts of 64 to 278 MiB lost about 25 MiB to demand reads, and a further half of their memory to
announced reads. From the code, a prefetch also expired 3 s after its announced time, so a job that had stalled for
longer fetched it twice and stalled more.

"Excess" below is source bytes per delivered byte, less the miss ratio of a perfect cache. Simulated figures are
single runs of sweep seeds scaled to 6 hosts and 20 s, without faults. One seed varies by about 0.02.

## Each change's own gain

The mean of seeds 1, 4, 6, 10 and 19, with one change removed at a time:

| Build | Excess | Stall |
|---|--:|--:|
| Before | 0.159 | 0.55% |
| **All changes** | 0.075 | 0 |
| Announced reads may take half of memory at once | 0.116 | 0.49% |
| A source read allocates when it is sent | 0.097 | 0 |
| No pacing | 0.090 | 0 |
| A sixteenth of memory is always withheld | 0.075 | 0 |

The last gains nothing here, because buffers exceed a sixteenth of these memories. By arithmetic it returns 4.7% of a
large cache without flash. Counting an arriving retained block once, not also as a buffer, raised what a warm-up left
in the cache by 4 to 5 MiB a host.

Real runs with TLS, one each, on a busy machine:

| Job | Source bytes per delivered byte, before | After | Perfect cache |
|---|--:|--:|--:|
| `mixed_objects` (stall 37% on commit 059ee5d, now 0.03%; includes stripes and bypass) | about 1 | 0.55 | 0.50 |
| Seed 4, 8 hosts | 0.87 | 0.76 | 0.64 |
| Seed 10, 8 hosts | 0.35 | 0.31 | 0.20 |
| Seed 12, 8 hosts | 0.75 | 0.76 | 0.60 |
| Seed 19, 8 hosts | 0.71 | 0.62 | 0.54 |

## What it costs

| Job | Before | After |
|---|--:|--:|
| No prefetch, fast source: simulated stall, 3 seeds | 12.1% | 11.5% |
| Simulated herds, time / floor | 1.093, 1.083, 1.433 | 1.093, 1.096, 1.467 |
| `fast_shards`, 4 hosts with nearly full caches, quiet machine | 4.39, 4.06, 4.09 s | 4.07, 4.11, 4.30 s |
| `request_limited_source`, quiet machine | 29.9 s; 1,984 requests | 30.8 s; 2,143 requests |
| Announcements but no reads ahead, full cache: simulated stall of 60 steps, 3 seeds | 1.7% | 3.9% |

The last job must be late three times before its announcements may displace data. Starting with displacement allowed
would spare it that, and cost every other job a step's bytes for its first epoch.

## Designs that lost

- **Starting announced reads just in time** was rejected on paper. At a step's deadline all of its bytes are pinned,
  however late they started, and a step is up to half of these caches. Whether the job needs them early shows only in
  whether it falls behind.
- **A fixed window of 4 MiB** had less excess on five seeds without announcements: 0.057, against 0.075 for 8 MiB and
  0.119 before. It bounds a job at 4 MiB per source latency, so pacing was chosen, which bounds memory but not the
  bytes in flight.
- **A window from the minimum latency** was rejected on paper: a source's minimum is about a sixth of its mean.
- **A 3 MiB queue for peers' flash hits** changed nothing (0.057).
- **A pacing gain of 1.4** gave 0.084 against 0.099 on four seeds, but one of them stalled 4.6%.
- **Remembering the buffer peak for 0.1 s** gave 0.087 against 0.099, within the noise, and reclaimed 2.6 times as much.

## Stripes and abandoned extents

Ranking by stripe changed no trace of `eviction_traces` by more than 0.1 point. Evicting extents that were unread for 2.5
passes first cost three staggered jobs 0.7 points, because their reads come in groups three passes apart. An extent
must now also be older than any reuse that its dataset has shown.

## Read-ahead in a pack

Seed 5017 has no announcement and no fault, and read 0.95 where whole blocks explain 0.80. I guessed that neighbors'
reads of shared blocks had opened a reuse window. A replay showed such a window, but excluding those reads gave 0.94.
Logging the residents showed the cause: the warm-up retained 83 of 143 MiB, so buffers held half of the memory. It reads
packed objects in order, eight at a time, which can overtake their read-ahead and leave it pinned unread. Read-ahead in
a pack now stays within the allowance. Single real runs:

| Seed | Before | After | Perfect cache of whole blocks |
|---|--:|--:|--:|
| 5017, 6 hosts | 0.95 | 0.81 | 0.80 |
| 5013, 8 hosts, with a pause | 0.51 | 0.33 | 0.23 |

Its effect on the speed of such reads from a full cache was not measured. The same log showed a scan's skew just above
its threshold of 0.005. A threshold of 0.03 gave 0.82, so it was not kept.

## The target is missed

These runs preceded the change to packs. Of 20 new seeds that finished (5000 to 5022, full size, TLS, two at once on a quiet 32-core machine), **5 met both
targets**. 15 stalled at most 1%, and two over 3% (7.1% and 10.8%).

- **Whole blocks.** A read of *s* bytes fetches *s* + 16 KiB on average. That alone makes a perfect cache miss the target on
  5000, 5004, 5005, 5011, 5017 and 5022, within rounding. I expected shared blocks to look like skew too, but a replay of packed objects
  and unaligned ranges missed 56 to 63% of its blocks where 60% is the optimum. Retaining shared blocks first would save
  bytes and add source requests, and was not built. The fix is a smaller unit of verification.
- **Read-ahead in packs** probably explains part of every `files` seed: 5001, 5002, 5004, 5009, 5013 and 5017.
- **Not isolated:** 5012 and 5019 read 0.30 and 0.25 at full size, but 0.12 and 0.09 on a quarter of the hosts. They have
  little memory in front of their flash, so a warm-up may outrun the disk that all hosts share. The five stalls
  over 1% were not diagnosed; each of those jobs has a killed or paused cache.
- **Owners still relay most misses** of small ranges: hosts received 1.6 times what they read on seeds 4 and 12. A chance redirect
  marks a version as hot for 2 s, which disables the bypass. That is the likely cause, and is untested.

## What each buffer may use

| Use | Rule |
|---|---|
| Reads | A fetch holds memory only once its bytes arrive. If a job's window exceeds the allowance, its fetches are paced by its measured rate. Restores through relay trees are exempt |
| Announced reads on the reading host, and read-ahead among packed objects | They get what the host's recent reads leave of the allowance. An announced read starts shortly before its deadline, but after the job's first reads. A job that issues bulk reads ahead gets none |
| Announced reads that are due, and read-ahead inside an object | They may use half of the memory |

Only a job that blocks on its reads has due ones: it keeps losing the time that they take. Its announcements then
cost one step's bytes in misses for each epoch, and remove its stall. A job that reads ahead is late only when throughput is the limit,
so its announcements displace nothing. A stall moves all of a job's later deadlines, so its prefetched data does not expire.
