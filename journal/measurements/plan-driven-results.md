# What scheduling reads from the plan gained, and what it cost

The designs are in [announced-reads.md](../design/announced-reads.md), [declining-owners.md](../design/declining-owners.md),
[checkpoint-retention.md](../design/checkpoint-retention.md), [declared-groups.md](../design/declared-groups.md) and [partial-blocks.md](../design/partial-blocks.md).
This entry compares their sum with release 3cccc37. All runs use TLS, and builds alternate on one machine unless stated.

The 32-core and 8-core tables and the first sweeps timed daa00cb, the 288 machines and the paired sweep 25bb561, and the baseline comparison and the
1,000 machines d6e4e68. Later commits change only Python code.

## The four scenarios, on 8 cores

| Scenario | 3cccc37 | Now | Target |
|---|--:|--:|--:|
| `slow_links`: stall, % | 18.0, 17.7, 11.4 | 2.09, 0.32, 0.71 | 1.5 |
| `announced_switch`: stall, % | 4.7, 4.9, 4.9 | 0.04, 0.05, 0.06 | 0.5 |
| `restart_with_spare`: restart, s | 6.5, 6.0, 7.6 | 2.5, 3.4, 3.2 | 2 |
| `cold_first_step`: first step, s | 2.35, 2.56, 2.44 | 1.38, 1.17, 1.42 | 0.8 |
| Its wall time, s | 30.7, 30.3, 30.6 | 27.0, 27.1, 26.9 | 26.95 |
| Its requests | 46,500 to 47,100 | 10,970 to 11,020 | 9,600 |

## Existing scenarios, on 32 cores

| Scenario | 3cccc37 | Now |
|---|--:|--:|
| `training_job`, 44 steps: stall, % | 0.089, 0.068, 0.086 | **0.116, 0.127, 0.141** |
| First step, s | 10.0, 10.1, 10.9 | 10.2, 10.4, 10.0 |
| Wall, s | 98.5, 98.6, 99.2 | 98.9, 98.6, 98.8 |
| Source MiB | 10,271, 10,330, 10,584 | **10,840, 11,054, 10,662** |
| Bytes received / read | 1.14, 1.14, 1.15 | **1.24, 1.24, 1.23** |
| `restart_herd`, s | 21.8, 22.0, 22.4 | 21.5, 22.3, 22.1 |
| `request_limited_source`, s | 30.1, 30.0, 30.0 | **31.1, 29.9, 31.1** |
| `slow_peer`: stall, % | 8.3, 7.9, 7.8 | **7.8, 9.9, 18.8** |
| `fast_restore`, s | 8.9, 9.5, 9.3 | 8.6, 11.0, 9.6 |
| The model right after it, s | 7.2, 7.4, 7.2 | 6.7, 7.2, 6.7 |
| `fast_shards`, s | 13.0, 11.5, 11.5 | 11.5, 13.3, 11.7 |

During the new build's third round, its processors waited four times as long for the physical host as in any other.
[restore-timeouts.md](../design/restore-timeouts.md) has closer pairs of `slow_peer`.

Against the baseline 01695ee, on another such machine, `training_job` stalled 0.136, 0.145 and 0.129% instead of 0.112, 0.100 and 0.106%. Its first
step took 10.9, 11.0 and 10.2 s instead of 10.2 to 10.3 s, and it needed 6.7 CPU s/GiB instead of 8.1.

**The main job on one machine is no faster, and slightly worse.** Its links limit its first step, and it had no stall to remove. An owner that
loads a miss adds a hop, where it used to send the reader on to the next tier, and evicts a retained extent for it. That probably explains the extra bytes.
`cluster/training_job` on 24 hosts without faults read 922 MiB from the source, 890 without announcements, and 829 at 3cccc37, so announcements
are only a third of the increase there. The rest, and the extra second of `request_limited_source`, were not isolated.

### After the corrections

[announced-reads.md](../design/announced-reads.md) isolates those regressions. This is ed02296 on a 32-core machine with 62 GiB, alternating. The series was cut short after
the runs shown.

| Scenario | 3cccc37 | ed02296 |
|---|--:|--:|
| `training_job`, 44 steps: stall, % | 0.08, 0.22, 0.22 | 0.06, 0.08, 0.21 |
| First step, s | 11.1, 9.9, 10.6 | 10.2, 10.2, 9.8 |
| Wall, s | 99.1, 98.9, 99.2 | 98.5, 98.7, 98.0 |
| Source MiB | 10,232, 10,302, 10,493 | **10,416, 10,432, 10,501** |
| `request_limited_source`, s | 30.1, 30.1 | 29.4, 29.9 |
| `slow_peer`: stall, % | 9.1 | 9.0, 9.8 |
| Its CPU s/GiB | 22.0 | **26.6, 27.7** |
| Its first step, s | 0.14 | **0.20, 0.22** |

## Random jobs

Seeds 9600 to 9639 without features, one pair each on 8 cores:

| Build | Failed | Within the limits on stalls and source bytes | Stall over 3% |
|---|--:|--:|--:|
| 3cccc37 | 4 | 20 | 5 of the other 36 |
| Now | 0 | 23 | 8 |

Three of the failures at 3cccc37 were a source that no longer answered, and the fourth timed out. In the median pair, the new build
reads 0.93 times the source bytes, takes 0.91 times as long to its first step, and needs 1.06 times the CPU time. The target of 36 is far away.

- Seeds 9600, 9618, 9621 and 9633 stall most, and all run 48 hosts on the 8 cores. A small read costs 0.5 to 2 ms of CPU time, mostly in the kernel.
  They do not repeat: 9621 stalled 52% on one machine and 0.2% on another, with a slightly later build. Batching a step's reads for one owner into one call was not built.
- Cold reads of 10 to 22 KiB read 1.5 to 2.1 times their bytes, because caches retain whole blocks, and then saturate a source that was sized for a perfect cache.
- Caches of 60 to 100 MiB give much of their memory to buffers, and have stripes of 1 MiB, which a request limit punishes (seed 8006).

## Separate machines

| `cluster/herd`, s | Now | 059ee5d, alternating | Raw TCP | Source bytes | Slowest open, s |
|---|--:|--:|--:|--:|--:|
| 257 hosts | 6.46, 6.47, 6.84 | 6.60, 6.41, 6.93 | 4.35 | 1.00 | 0.08 |
| 903 hosts | 7.33, 6.85, 7.36 | | 5.25, 5.26, 4.18 | 1.00 | 0.32 |
| 903 hosts, without TLS | 6.13 | | | 1.00 | 0.06 |

At 3cccc37, other machines took 10.7 and 11.6 s, read up to 1.47 times the checkpoint, and opened in up to 6.8 s. The ratio to raw TCP is now 1.40, 1.30 and 1.76.
TLS is about 1.2 s of the 2.1 s between the medians: it raises the CPU time from 2.5 to 3.5 s/GiB on a core that also runs the tunnel. A tree runs at its
slowest machine's rate, where raw TCP lets the median host finish in half the time.

| `cluster/training_job`, 903 hosts | Stall, % | Worst step, ms | Slowest read, s | Source MiB |
|---|--:|--:|--:|--:|
| First attempt | 5.69 | 1,575 | 6.2 | 32,183 |
| Again | 0.12 | 8 | 4.0 | 33,364 |
| Without announcements | 5.90 | 893 | 6.0 | 30,199 |
| With twice the source's limit | 0.22 | 18 | 2.8 | 33,282 |

The job starts at the first attempt. Its prefetch hides 4 s. The source's limit is 21.8 MiB/s for each of 62 machines, and the job uses about three quarters of
the total, since it misses half of its reads in caches of 40 MiB. At the end of the first run, the source sent 22 MiB/s for three more seconds: one machine
had a backlog. Blobs are placed by hash, and a read cannot use another machine. The first guess, that announcements caused it, is wrong: the run
without them stalled too.

Cold `cluster/shards`, with half the dataset and 124 sources, stalled 0.06% and took 2.8 s to its first step.

`cluster/slow_peer` stalled 9.6% against raw TCP's 4.5%, and 8.2% against 5.0% on 257 hosts, where an earlier build had 5.6% against 4.3%. Hedged bytes fell from 8.2% to 1.2%.
The median read takes 30 ms instead of 7. Steps without a paused peer stall as much as the others, 170 ms or more, because each waits for the slowest of
3,612 reads and the p99.9 is 177 ms. So the paused peer is hidden, and the cost is the tail of ordinary reads. [neighbor-grid.md](../design/neighbor-grid.md#what-forwarding-costs) has a later experiment on it.

The size of `src/read` is in [read-engine-size.md](../design/read-engine-size.md).
