# Retaining checkpoints, and restarting with a spare

## Problem

In `restart_with_spare`, the restart took 6.6 s to its first step, against a bound of 1.5 s. The checkpoint is 34% of the
caches and its share was 25%, so tokens that were read once kept the rest out. 23 of 40 random jobs also read more from the
source than their limit.

Times are from single runs with TLS on several 8-core machines that ran nothing else. The restart of one build varies by 1 s
between runs, so smaller differences between single runs are no evidence.

## The restart: each change's own gain

| Build | Restart s |
|---|--:|
| Commit 3cccc37 | 6.6 |
| The same with `checkpoint_share=0.6` | 2.4 |
| The checkpoint outranks data that was read once (about 550 MiB from the source, against an ideal 182) | 3.29 |
| A new host fetches from former owners, repeated steps are no rereads, and a lost owner's blocks are retained (about 330 MiB). These three were measured only together | 2.93 |
| The changes to memory and to the checkpoint pool below | 2.32, 2.93, 2.99, 3.03, 3.35 |
| **A busy new host redirects readers to the former owners**, alternating with the row above on one machine | 2.07, 2.30, 2.32, 2.42, 2.93, 3.27 |

At 2.93 s I blamed the source, and then the CPU. Changing one thing at a time in that build showed the spare's link instead.
All rows but the second have a source of five times the rate.

| Variation | Restart s |
|---|--:|
| The faster source alone | 2.87 |
| Half of every rate and twice every delay, which halves the CPU load | 2 × 2.79 |
| Four times the memory, and no flash | 2.77 |
| The spare joins, and no host is lost | 3.02 |
| Four times the link rate on the spare only | 2.23 |
| The same hosts restart: no loss and no spare | 1.92 |
| Four times the link rate on all hosts | 1.63 |

The spare owns an eleventh of the checkpoint at once. It fetched that from the former owners over the link that its own slice
saturated, and every host's window waited for it. It now redirects readers while it has more than a stripe of fetches running.
Always redirecting would never move the data, and the former owners evict what they no longer own.

**The target of 2 s is missed**, with a median of 2.37 s. The same hosts need 1.92 s when nothing is lost, so the rest is the
use of the links, not retention. The spare is still the last host to finish. The two slow runs were not diagnosed.

`checkpoint_share` stays. Without it, a job in its second epoch would either retain no checkpoint or give it any part of the cache.

A random job showed another loss. Its checkpoint was 21% of the caches, but the share was computed after buffers, and one
rejected chunk made a publish leave its pool at the restore's first read. Now only a version that exceeds the cache leaves. That
job's restart did not pass afterwards either, so this has a test but no measured gain.

## Source bytes of random jobs

Excess is source bytes per delivered byte, less a perfect cache's. These are means of `simulate_epochs` over base jobs of seeds
from 8003 to 8039, on 3 or 4 hosts. The simulation has no sectors, so its small reads have more excess than real ones.

| Change | Seeds | Excess before | After | Kept |
|---|--:|--:|--:|---|
| No eviction for contiguous pages | 6 | 0.124 | 0.110 | Yes |
| Buffers evict announced blocks after the policy's | 8 | 0.096 | 0.090 | Yes. Nearly all of it is one seed |
| Evict what a scan has just read | 8 | 0.090 | 0.081 | No |
| The same, limited to a fifth of the range of ranks | 8 | 0.096 | 0.090 | No |
| No fetch pacer | 7 | 0.119 | 0.142 | No |
| Withhold no memory for the peak of buffers | 6 | 0.100 | 0.115 | No |

- **Contiguity.** Reads of uneven sizes fragment a full arena, and each whole chunk then evicted retained ones although enough pages were
  free. The change costs a copy: up to twice as many buffers pass through the heap.
- **Evicting what was just read** ("Evict the extents that a scan has just read first"). Its next use is farthest, so I expected
  this to make buffers nearly free. But every step has its peak of buffers, the first of an epoch too. The order also no longer
  converges to a fixed subset: in `eviction_traces`, the worst twentieth of a scan in a fixed order missed 100%, against 73%, and 83% with the limit.
- **The pacer** ("Remove the fetch pacer"). Announcements did not make it redundant: a job of 57 MiB shards went from 0.096 to 0.199,
  and from 0.056 to 0.175 with eviction by age. "Restore the fetch pacer and eviction by rank" reverts both. No real runs were timed for it.
- **The allowance of prefetches and the reservation table** also bound read-ahead in packs and hold relayed blocks, so they were not tried.
- **Small announced reads that displace nothing** gained 0.024 and 0.002 in two real jobs on a shared, overloaded machine. Such reads would
  also lose their early load at a change of dataset, so it was not kept.

With the kept changes, seed 8009 read 6,550 MiB instead of 8,360, seed 8021 read 9,560 instead of 9,780, and seed 8003 read
3,030 instead of 3,110. The two builds also differ in unrelated commits.

**The target of 36 passes in 40 is missed.** Of 21 new seeds (9200 to 9216 and 9220 to 9223), 9 met the limit on source bytes and 2 met
every limit. Six of the 12 misses of source bytes are within a tenth of the limit. 13 seeds missed the limit on the first step.

The excess of earlier seeds has several causes of similar size. The new seeds were not diagnosed.

| Cause | Evidence |
|---|---|
| Sectors | A miss of *s* bytes reads *s* + 4 KiB. With 41 KiB reads and 60% misses, that is 0.06 of the permitted 0.10 |
| Cold small reads are retained as whole blocks, and the job ends before it reads their neighbors | Seeds 8012, 8020 and 8023 read 1.4 to 1.9 times their limit. See [partial-blocks.md](partial-blocks.md) |
| Buffers in caches of 64 to 150 MiB | Hosts of seed 8033 retain 45 to 55 of 64 MiB |
| Announced loads in a full cache read whole blocks and gaps, and displace an allowance | Before these changes, seed 8021 read 9,780 MiB with announcements and 8,290 without; seed 8019 read 3,610 and 3,230 |

## Other scenarios

One run of each build on one machine.

| Scenario | Hosts | Source MiB, commit 3cccc37 | Now | Wall s, commit 3cccc37 | Now |
|---|--:|--:|--:|--:|--:|
| `cyclic_scan` | 8 | 6,534 | 6,517 | 96.7 | 96.3 |
| `cyclic_reshuffled` | 8 | 6,530 | 6,511 | 97.6 | 96.3 |
| `zipf` | 16 | 6,252 | 6,281 | 24.6 | 24.4 |
| `dataset_switch` | 8 | 9,053 | 9,043 | 123.7 | 123.3 |
| `shared_cache` | 16 | 7,237 | 7,224 | 40.6 | 40.5 |
| `warm_restart` | 16 | 6,818 | 6,844 | 30.0 | 30.0 |
| `weight_updates`, which delivered 4% more | 37 | 420 | 439 | 31.7 | 32.1 |

## When a checkpoint leaves its pool

The steps that a restarted job repeats do not count as rereads. Raise `checkpoint_share` if a job of many epochs must
restart from a checkpoint that is larger than it.

A publish is superseded shortly after a later one of the same dataset has sent its last chunk, or earlier if
that one needs its space. A version that is larger than the cache leaves the pool when it is first read, because
the part that arrived first would concentrate a scan's misses. Data that leaves competes under the rate-ranked
policy or, if nobody has read it, is evicted first.

A writer sends its blobs to their owners for at most a few times as long as their upload took, so a slow peer link does not delay the commit.
If a checkpoint's owner is lost, the host that reads its blocks from the source keeps them for the other readers.
