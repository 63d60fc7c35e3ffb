# Comparison with release 1f1213b

Every run behind [the manual's figures](../../docs/performance.md). Each of the three series had its own otherwise idle AMD EPYC virtual machine with 32 cores. The release and the new commit alternated three times,
without a warm-up, and a cell lists the runs in order. nginx and raw TCP ran once, in the same series. No finished run had a failed read or a wrong byte.
The manual has each scenario's latest runs. Its figures of the release in `frequent_failures`, and of nginx there and in `restart_herd`, are therefore from an earlier series than Tidepool's.

## Method

```sh
options="--tls --scratch-directory /dev/shm/bench --json result.json --seed SEED"
./dev bench bench/scenarios/training_job.toml $options --override jobs.0.step_count=44
./dev bench bench/scenarios/restart_herd.toml $options
./dev bench bench/scenarios/frequent_failures.toml $options
./dev bench bench/scenarios/fast_epochs.toml $options --loopback
./dev bench bench/scenarios/sample_reads.toml $options --loopback --override jobs.0.step_count=30
```

Each commit ran its own harness. The release's was patched with dc7a0706, which excludes set-up from the CPU time. Its scenarios lack `snapshot_every_steps`, its lost time is
[calculated](snapshots-and-batches.md#method) from the wall time, and its ranks do not copy their state for a save, which favors it.

## `training_job` and `restart_herd`, commit 0ad41b1a

The seeds are 8101 to 8103 and 8111 to 8113. The first version, 01695ee, ran with `--other-build` in the release's harness. It, nginx and raw TCP had the job's first seed, and the herd's second.

| Measure | 1f1213b | 0ad41b1a | 01695ee | nginx | Raw TCP |
|---|---|---|---|---|---|
| Job: stall, % | 0.04, 0.08, 0.08 | **0.18, 0.17, 0.16** | 0.08 | 0.12 | 0.20 |
| Worst step; worst blocking save, ms | 3, 5, 7; none | 45, 39, 40; 44, 38, 39 | 5; none | 34; 33 | 34; 33 |
| First step, s; the bound is 8.67 | 10.59, 9.85, 10.27 | 9.89, 10.42, 9.78 | 10.29 | 23.95 | 9.83 |
| Wall, s | 98.92, 97.93, 98.92 | 98.95, 99.30, 97.95 | 98.54 | 112.09 | 98.04 |
| Source, MiB | 10,368, 10,416, 10,407 | 10,254, 10,749, 10,249 | 10,650 | 11,420 | |
| CPU s/GiB | 5.90, 6.30, 6.22 | 6.13, 6.21, 6.09 | 7.86 | 9.98 | 4.05 |
| Herd: wall, s; the bound is 20.48 | 21.56, 21.72, 21.46 | 21.41, 21.53, 21.30 | | 53.50 | 22.93 |
| Source, MiB | 512, 512, 512 | 512, 512, 512 | | 512 | |
| CPU s/GiB | 5.56, 5.54, 5.47 | 5.38, 5.81, 5.34 | | 15.12 | 5.55 |

- **The stall doubled, and the harness's copy of the state explains it.** Each worst step is a blocking save, two of them are 0.09% of the job, and raw TCP stalls as much.
- **This job is no faster than with the first version,** since its links limit it. It needs 0.78 times that version's CPU time.

## `frequent_failures`, commit 1cbab93b

The seeds are 7102, 8202 and 8203; nginx had the second. Seed 7102 lost 14.8% before the [staging reserve](../design/snapshot-memory.md).

| Measure | 1f1213b | 1cbab93b | nginx |
|---|---|---|---|
| Lost time, % | 29.50, 29.46, 29.56 | 8.14, 8.12, 8.47 | 48.68 |
| Wall, s | 173.05, 172.94, 173.19 | 132.81, 132.78, 133.29 | 237.71 |
| Repeated steps | 89, 88, 89 | 1, 2, 1 | 77 |
| Skipped saves, summed over the hosts | | 16, 32, 32 | |
| First step after each restart, s | 1.04/0.98/1.01, 1.57/0.88/0.90, 1.28/0.91/1.11 | 0.85/0.71/0.67, 0.72/0.61/0.66, 0.72/0.69/0.65 | 10.3/35.3, and one never began a step |
| Cold start, s | 2.79, 2.72, 2.75 | 3.06, 3.19, 3.01 | 3.82 |
| Median publish, s | 11.1, 11.0, 11.0 | 11.4, 11.4, 11.7 | 10.3 |
| Stall, % | 3.97, 4.24, 4.07 | 7.88, 7.37, 8.22 | 32.64 |
| Blocking save, ms: median; worst | | 17.6, 17.8, 19.5; 49, 47, 102 | 30.7; 61 |
| Source, MiB | 12,915, 12,392, 12,572 | 23,014, 23,285, 23,004 | 11,902 |
| CPU s | 303, 278, 289 | 748, 750, 701 | 320 |

nginx has no snapshots, and its worst read took 35 s. That wait was not examined, so other timeouts might shorten it.

## The final code, commit d595db22

The seeds are 8301 to 8303, 8311 to 8313, 8321 to 8323 and 8331 to 8333, in the table's order; nginx and raw TCP had the first ones. `training_job` was not repeated.

**The physical host was overloaded in the second round.** The virtual CPUs waited for it for 24, **4,725** and 182 s in the release's rounds, and for 9, **720** and 130 s in the new commit's.
The release's second `fast_epochs` was stopped after 150 s, without a result.

| Measure | 1f1213b | d595db22 | nginx | Raw TCP |
|---|---|---|---|---|
| `fast_epochs`: stall, % | 37.25, stopped, 39.99 | 19.08, 39.57, 19.89 | 50.81 | 0.75 |
| Wall, s | 51.06, stopped, 53.77 | 40.59, 53.46, 40.67 | 65.43 | 30.78 |
| Source, MiB | 96,858, stopped, 92,150 | 24,737, 26,130, 26,201 | 45,668 | |
| CPU s/GiB | 3.92, stopped, 3.85 | 3.83, 3.89, 3.82 | 5.83 | 1.43 |
| `sample_reads`: CPU for a read, µs | 191, 378, 209 | 89, 95, 94 | 461 | 184 |
| First step, s | 1.50, 10.70, 1.77 | 0.42, 0.54, 0.44 | 3.59 | 0.40 |
| Stall, % | 0.34, 62.63, 0.31 | 0.26, 0.32, 0.28 | 24.87 | 0.30 |
| `restart_herd`: wall, s | 21.66, 34.14, 21.66 | 21.42, 21.54, 21.80 | | |
| Source, MiB | 512, 512, 512 | 512, 512, 512 | | |
| CPU s/GiB | 5.27, 7.14, 5.32 | 5.04, 5.43, 5.46 | | |
| `frequent_failures`: lost time, % | | 8.08, 8.03, 8.09 | | |
| Wall, s | | 132.73, 132.65, 132.74 | | |
| Repeated steps; skipped saves | | 2; 32 in each run | | |
| First step after each restart, s | | 0.61/0.79/0.62, 0.73/0.64/0.67, 0.67/0.72/0.71 | | |
| Cold start, s | | 3.00, 3.15, 3.08 | | |
| Median publish, s | | 11.1, 11.1, 11.1 | | |
| Stall, % | | 7.47, 7.31, 7.42 | | |
| Worst blocking save, ms | | 52, 48, 44 | | |
| Source, MiB | | 23,203, 23,366, 23,250 | | |
| CPU s | | 714, 729, 708 | | |

`frequent_failures` misses its 8% by 0.05 to 0.14 s. Raw TCP makes one exchange for each read, so it is no limit for `sample_reads`.

Five random jobs ran one at a time, on all 32 cores and with `--scratch-directory` in tmpfs. That is no series of 40.

| Job | Stall, % | Worst step, ms | First step, s | Wall / bound | Source / read | Missed |
|---|--:|--:|--:|--:|--:|---|
| files_43010 | 0.14 | 1 | 0.29 | 1.008 | 1.04 | |
| files_43011 | 0.16 | 8 | 0.30 | 1.012 | 0.72 | Source bytes |
| files_43012 | 0.19 | 25 | 3.52 | 1.025 | 0.13 | |
| shards_43013 | 0.11 | 2 | 0.27 | 1.010 | 0.13 | Source bytes |
| files_43014 | 0.05 | 1 | 0.84 | 1.013 | 0.65 | |

One run of `bench.whole_job --hosts 16384 --real-nodes 128 --saves snapshot --idle 4`, without TLS, took 1.3 s for a snapshot, **7.2 s for the restart** and 1.8 s for `pin list`.
In the restart, the last host had opened after 5.3 s, and each metadata node used 7.0 CPU s and etcd 22.9.

## Saves

```sh
./dev exec python -m bench.interfaces.uploads publish save manager    # 2 GiB
OMP_NUM_THREADS=1 ./dev exec python -m bench.interfaces.checkpoint_interference --divisor 6
./dev exec python -m bench.interfaces.checkpoint_manager --divisor 4 dense
```

| Upload: s (CPU s/GiB) | 1cbab93b | d595db22 |
|---|---|---|
| `publish` | 0.89 (3.22) | 0.88 (3.34) |
| `CheckpointWriter` | 1.17 (4.99) | |
| `CheckpointManager`: the first save; three later ones | 1.31 (5.41); 1.00, 1.00, 1.02 (4.75 to 4.77) | 1.49 (5.94); 0.92, 0.95, 0.93 (5.12 to 5.18) |
| `FileSystemWriter` | 1.52, 1.53 (0.76) | 1.51 (0.76) |

| Slowdown of steps, %: median (range) | Control | Snapshot | Publish |
|---|---|---|---|
| 1cbab93b, 5 repetitions: interpreter-bound | +0.4 (-11.1 to +9.7) | **+13.8** (+0.8 to +23.8) | +2.2 (-3.7 to +7.7) |
| Compute-bound | -1.1 (-4.1 to +4.5) | +2.7 (-7.3 to +6.3) | +1.3 (-5.4 to +12.6) |
| d595db22, 11 repetitions: interpreter-bound | -0.1 (-5.5 to +0.9) | **+7.2** (+0.6 to +56.0) | **+12.9** (+1.7 to +26.8) |
| Compute-bound | -0.3 (-3.5 to +2.6) | 0.0 (-1.9 to +7.1) | **+5.7** (+0.4 to +12.5) |

**The target of 1% is missed while a save runs,** which is 0.3 to 0.4 s for a snapshot and 0.9 to 1.1 s for a publish. The cause is not isolated. In the first series, steps slept for at most 0.06% of their time,
so it is not the GIL; shared memory bandwidth or sibling hardware threads would fit. With a snapshot every 30 s, 14% for 0.4 s is 0.2% of a job, which lost time does not count.

| 291 tensors of 0.93 GiB at d595db22: median (worst), s | Save | Load |
|---|---|---|
| One copy into reused memory | 0.049 (0.050) | |
| The manager's snapshot; a save's figure is the blocked time | 0.039 (0.043) | 0.154 (0.166) |
| The manager's durable version | 0.790 (1.183) | 0.354 (0.369) |
| `CheckpointWriter` and `CheckpointReader` | 0.623 (0.817) | 0.315 (0.352) |
| `FileSystemWriter` and `FileSystemReader` | 0.832 (0.926) | 0.560 (0.565) |
| safetensors | 0.444 (0.494) | 0.172 (0.182) |

Here the manager's durable save takes 0.95 times as long as `FileSystemWriter`, against 0.62 above. These are its first three saves, and the cluster has two hosts.

`bench.interfaces.checkpoint_manager` with its defaults was stopped after 120 s at 1cbab93b, before its first line. It prints only after a state of 3.7 GiB has finished, and a quarter of that took 41 s.

## Random jobs with flash on a disk

These runs of `bench.sweep --tls --parallel 4` lacked `--scratch-directory`, so four jobs shared one virtual disk. [Seeds 42010 to 42021](random-job-misses.md#seeds-42010-to-42021) ran at 0ad41b1a in the first series,
and the pairs in the second. During the round of 1cbab93b, the virtual CPUs waited 2,582 s for the physical host, against 97 s for the release, and it was stopped after 200 s. **The pairs therefore show
only that the release stalls there too.**

| Stall, % | 42012 | 42013 | 42014 | 42015 | 42016 | 42017 | 42018 | 42019 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0ad41b1a | 23.48 | 6.69 | 4.89 | 15.25 | 11.83 | 15.99 | 7.37 | 2.89 |
| 1f1213b | 29.41 | 0.06 | 0.40 | 3.49 | 15.89 | 7.87 | 1.34 | 0.04 |
| 1cbab93b | 9.77 | 2.97 | 6.78 | 19.81 | | | | |

## Lost time at full size

**Every row is extrapolated.** A loss is its duration divided by its period: 30 s for a snapshot, and 9,000 or 2,280 s for a failure.

| Loss | 4,096 hosts | 16,384 hosts | Measured | Assumed |
|---|--:|--:|---|---|
| Stalls | 0.17% | 0.17% | `training_job` on 64 hosts | It does not grow with the hosts. [96 separate hosts](racks-and-power-loss.md) had 0.59 and 1.37% |
| Blocked saves | 0.17% | 0.17% | In `frequent_failures`, one machine copies 1 GiB for a save, and the worst save of a median run blocks for 49 ms | A host saves 0.7 or 1.1 GB as fast. No GPU's copy was measured |
| Repeated steps | 0.18% | 0.72% | A snapshot's [coordination](whole-job.md#on-an-idle-machine) takes 0.45 and 1.2 s, and its copies [0.3 s](../design/snapshot-scale.md#rates) | A failure loses those and half an interval |
| Coordination of a restart | 0.02% | 0.35% | 1.3 and 5.3 s with TLS, on an idle machine with 256 real nodes. With 2,048, which overload it, 9.7 s and a failure | The [ranks' comparison](../design/rank-comparison.md) adds 0.7 and 2.6 s. Neither overlaps the restore |
| Restore | 0.40% | 0.59% | 3.3 CPU s/GiB in the release's `fast_restore` | A host reads 175 or 65 GiB with 16 cores, at 4.85 GiB/s. Its link is faster, and no host is slow |
| Total | **0.94%** | **2.00%** | | |

That is the best case, so **the target of 2% is not shown** at 16,384 hosts. The first step after a restart takes 21 s, and misses its 10 s.

| Variation | 4,096 hosts | 16,384 hosts |
|---|--:|--:|
| The separate hosts' worst stall, 1.37% | +1.20 | +1.20 |
| Their restore, which takes 1.5 times as long | +0.20 | +0.29 |
| Model parallelism: the ranks' comparison takes 1.8 and 7 s | +0.01 | +0.19 |
| **All three** | **2.35%** | **3.68%** |
| Instead, a snapshot every 15 s | 1.02% | 1.83% |

A first estimate of 2.41% used the coordination of a busy machine, and omitted the ranks' comparison. Without snapshots, a durable checkpoint every 30 minutes loses about 11% at 4,096 hosts.

## Figures that left the manual

They belong to release 1f1213b, and were not repeated. [Its measurements](plan-driven-results.md) have the other ones.

| Workload | Figure |
|---|---|
| 288 machines | The herd took 33.2 s on nginx. `training_job` stalled 0.07%, with a first step of 4.8 s, and cold `shards` 0.10% |
| Pretraining job | 0.50% (0.62) stall, against 1.38% (1.40) with local files, on 12 busy cores |
| `small_reads` | 38.6% stall, p99.9 216 ms, 160 CPU s/GiB and 4.4 times the bytes received; without a cache 34.7%, 75 ms, 30 and 1.03 |
| Random jobs: wall ÷ bound | Medians of 1.05 to 1.09, and at worst 2.41. The worst stall was 52% |
