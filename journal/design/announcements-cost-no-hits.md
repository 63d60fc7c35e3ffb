# Announcements that cost no hits

## Problem

On 32 idle cores at a0454379, `fast_epochs` with TLS read 92 GiB from the source and stalled 49%. With `announce_steps = 0` it read 25 GiB
and stalled 28% (one run each).

The cause was positive feedback. The job was late because it was short of CPU. `PrefetchSchedule` took lateness for a lack of prefetch and raised
the lead time, due prefetches pinned half of each node's memory, and the displaced data saturated the source, which made the job later still.

No thread was saturated. Without announcements, 26 cores were busy and the busiest node thread used 63% of one: that stall is CPU time for each byte.
With them, 18 cores were busy because the job waited for the source. One thread of the source server then used 73%, and its siblings 19 to 38%.

Other figures here are from a shared machine with a load of 50 to 120, so their times are weak evidence. The *small job* is `fast_epochs` at an
eighth: 4 hosts of 512 + 64 MiB, 2,560 MiB of data and 18 reads a step. Its source bytes vary by a fifth between runs, probably with the placement of its 320 stripes.

## Design

| Rule | Reason |
|---|---|
| A job that loses less time than its fetches take, or overlaps the fetches of two steps, *reads ahead*. Its prefetches are never due | A prefetch can only use idle time. A job that blocks loses at least its own fetch time in every step, whatever the other hosts do |
| Early prefetches get what the host's recent reads leave of the allowance | The sum of both buffers is then no larger than that of the reads alone |
| In a nearly full cache, that allowance is the fixed fraction | "Half of the free space" counted the space that buffers had freed, so prefetches doubled the buffers |
| An extent with an announced read is evicted last | Its read is certain and soon |
| In a first pass, loads may take the space that the unread part would get | The final subset is the same, so it costs no hit. Before, a job of one epoch got no loads once its caches were full |
| The loader's window grows with the smallest source latency | 16 MiB at 140 ms is little more than the job's rate |

| Small job, source MiB | Announced | Not announced |
|---|--:|--:|
| a0454379 | 6,455 | 3,452 |
| Without the third rule | 4,482 | 3,551 |
| All rules, seeds 32 (without TLS) to 35 | 3,072, 4,376, 3,083, 3,702 | 3,011, 3,676, 4,149, 3,857 |

The simulator missed the third rule, because its jobs read one dataset, whose size predicts a full cache. The allowance of the second, small dataset did not.

| `simulate_epochs`, source bytes / read: announced; not | Before | Rules 1, 2 and 4 |
|---|---|---|
| 90% cached, slow source, a paused node | 0.256; 0.215 | 0.207; 0.215 |
| Its stall, % | 19.2; 6.7 | 6.8; 6.7 |
| 39% cached | 0.674; 0.672 | 0.667; 0.677 |
| 80% cached, announced 20 s ahead | 0.269; 0.260 | 0.259; 0.260 |
| 50% cached, **no reads ahead**, long latency tail | 0.618; 0.543 | 0.613; 0.543 |
| Its stall, mean of seven seeds, % (37 unannounced, one seed) | 8.4 | 7.6 |

In a test with 12 s of a slow source, removing only the first rule raises the announced job's ratio to 0.654, against 0.536 unannounced.

**The exception.** A job that blocks on its reads still pays one step's bytes in each epoch. They must be in some memory before the step, and the job offers none.

## A distant source

Six hosts read 2,400 MiB cold at 172 MiB/s, with 768 MiB of cache, 2 steps ahead and 12 announced. The source has 140 ms of latency (p99 600) and 330 MiB/s, which
drop to 132 for 4 s.

| Stall, %, each on top of the previous | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|
| a0454379 | 6.1, 7.9 | 5.4, 4.9 | 7.2 |
| Loads in the first pass | 3.3 | 8.7 | |
| The larger window | 3.1 | 6.0 | |
| [Source hedges](source-hedges.md) | 1.6, 1.5 | 2.5, 1.2 | 3.7 |

The first two gains are within the noise by themselves. Owners do not load small reads that need only their sectors, and a step waits for its slowest read,
so the latency tail decides. A load also adds a hop, which is about a tenth more CPU time here.

## Evicting what was just read

[eviction.md](eviction.md) says that no policy can beat the smallest capacity during an epoch. That is wrong: an extent that is evicted right after its read,
and replaced by another that was just read, loses nothing. A scanned extent's score now grows with its age, from the second pass on. I expected 2 to 4 points
of the bytes read and got about 1, because the steady buffers cost more than the bursts.

| Weight of the age | 0 | 0.25 | 1 (kept) |
|---|--:|--:|--:|
| Simulated, 90% cached: source bytes / read | 0.221 | 0.219 | 0.212 |
| Simulated, 39% and 80% cached | 0.677, 0.260 | 0.679, 0.260 | 0.679, 0.260 |
| Seeds 41001, 41002 and 41015 on 4 hosts without faults: source MiB | 1,901, 3,515, 1,770 | | 1,818, 3,496, 1,735 |

`eviction_traces` gains up to 0.6 points, and loses 0.3 with three jobs a quarter of an epoch apart.

## Other scenarios

Each pair ran at the same time, with fewer hosts than the scenario has.

| Scenario, hosts | a0454379 | After |
|---|---|---|
| `announced_switch`, 6: stall | 0.08% | 0.09% |
| `slow_links`, 20: stall | 0.55% | 0.22% |
| `cyclic_scan`, 4: source MiB | 3,244 | 3,231 |
| `cold_first_step`, 5: wall, s | 26.8, 26.6 | 26.7, 26.8 |

## New hosts and `warm`

An idle new host had no connections, and asked only connected former owners, so it read its whole share from the source. Letting its first fetches connect
made an undeclared herd read a chunk twice: a host that is merely fetching the chunk counted as a former owner. It now asks up to three hosts in the background
whether they *retain* the chunk, and loses the misses of one round trip: 8 MiB of a share of 64. Clusters that use the neighbor grid now ask former owners too, which was not measured.

`warm` waits while half of a shard's memory awaits flash. 384 of 384 MiB are then cached with flash of 30 MiB/s.

## The pool of announced blocks

Owners load announced blocks in deadline order while this pool has space. They wait for a stalled job,
which would otherwise stall again. After its read, an extent competes as the miss that it would have been, so
announcements do not change which data stays for the next epoch.

In a dataset's first pass, loads take up to half of the cache from the part that was read, which the unread part would replace anyway.
In later passes, a nearly full cache loads only to merge several reads into one source request. Their misses are spread evenly,
so an early load would only add a hop and displace hits.
