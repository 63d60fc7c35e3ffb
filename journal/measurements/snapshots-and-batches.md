# Snapshots and batches

*Before* is the release 1f1213b. *After* is e54bc4b0, with snapshots, batched small hits and the changes of
[the previous measurement](data-path-after-shared-connections.md). They are measured together, so no figure here is the gain of one change.

## Method

The commits alternated three times, without a warm-up, on one otherwise idle AMD EPYC virtual machine with 32 cores and no AVX-512. Each cell lists every run in order.
All runs use TLS and the defaults, with files in tmpfs. No run had a failed read, a wrong byte or a timeout.

```sh
options="--tls --scratch-directory /dev/shm/bench --json result.json"
./dev bench bench/scenarios/frequent_failures.toml $options --seed SEED    # 7101, 7102 and 7103, one for each round
./dev bench bench/scenarios/sample_reads.toml $options --loopback --override jobs.0.step_count=30
./dev bench bench/scenarios/fast_epochs.toml $options --loopback
./dev bench bench/scenarios/restart_herd.toml $options
```

Each commit ran its own harness. That of 1f1213b differed as follows:

- It lacks the first three scenarios, and received the same files without `snapshot_every_steps = 2`.
- It was patched with two later changes that exclude set-up from the CPU time: the wait for idle caches, and the larger preallocation of read buffers.
- It lacks `lost_time_fraction` and `repeated_step_count`. Lost time is (wall − 119 s of computation − 3 s of restart delays) ÷ wall, and the repeated steps are
  the entries of `steps` and `starts`, less 238. For e54bc4b0, both formulas equal the keys in every run.
- Its ranks do not copy their state for a save, which favors 1f1213b.

The physical host has other tenants. In rounds of 270 to 350 s, the virtual CPUs waited for it for 96, 65 and 13 s before, and for 138, 51 and 46 s after.

## `frequent_failures`

| Measure | Before | After | Target |
|---|---|---|---|
| Lost time, % | 29.7, 29.5, 29.5 | 8.3, **14.8**, 8.2 | 8: **missed** |
| Wall, s | 173.6, 172.9, 173.0 | 133.0, 143.2, 132.9 | |
| Repeated steps, in three failures together | 90, 90, 88 | 1, **21**, 1 | 7.5: **missed** in one run |
| Steps from which the restarts resumed | 30/60/90 in each run | 66/122/172, 66/122/**152**, 66/122/172 | |
| First step after each restart, s | 0.95/0.94/1.51, 0.87/0.93/0.86, 1.00/1.11/0.96 | 0.78/0.74/0.79, 0.74/0.66/0.65, 0.79/0.65/0.77 | 0.54: **missed** |
| First step of the cold start, s | 2.78, 2.80, 2.74 | 3.08, 3.06, 3.10 | |
| Median publish, s | 11.0, 11.0, 11.1 | 11.3, 11.3, 11.6 | No later than before: **missed** |
| Slowest publish, s | 11.1, 11.2, 11.3 | 11.6, 11.7, 11.6 | |
| Publishes that were timed | 7, 7, 6 | 4, 4, 5 | |
| Written to the source, MiB; seven versions are 7,168 | 7,692, 7,689, 7,696 | 7,219, 7,210, 7,208 | |
| Stall, % | 4.0, 3.6, 4.3 | 8.0, 7.5, 7.9 | |
| Blocking save, ms: median; worst | | 19.7, 18.7, 18.6; 49.5, 57.7, 45.2 | |
| Skipped saves, summed over the hosts | | 32, **53**, 32 | |
| Read from the source, GiB | 12.6, 12.7, 12.3 | 22.5, 24.4, 22.7 | |
| CPU s of nodes, clients and metadata | 308, 299, 305 | 742, 745, 759 | |

- **The job loses 0.28 times as much in two runs, and half as much in the third.** [The phases](../design/snapshot-scale.md#frequent_failures) of a run like the better two are known.
- **With seed 7102, the third restart resumed 20 steps earlier than with the others.** The probable cause is snapshot memory, but the logs were not kept, so it is not isolated.
  The harness gives a node 416 MiB, and three generations of two mean parts need 384. That seed's largest part has 98 MiB, against 80 and 87 with the others.
  Step 152 is the first snapshot after the durable save of step 150, whose upload lasts until about step 173. A node with room for only two generations would skip exactly the snapshots in between.
  It was later [isolated and fixed](../design/snapshot-memory.md).
- **Snapshots have costs.** The job uses 2.4 times the CPU time and reads 1.8 times the bytes from the source. The harness takes snapshot memory from the cache, which keeps 96 of its 512 MiB;
  that share of the misses was not measured separately. The stall fraction doubles, because it includes the blocking saves and does not count repeated steps. The cold start is 0.3 s slower, and a publish 0.3 to 0.5 s.
- Rank 0 times a publish, so one that the nodes finish across a restart has no time. The bytes written fit all seven versions, but the versions were not listed.

## `sample_reads`, 30 steps

| Measure | Before | After | Target |
|---|---|---|---|
| CPU for a read, µs | 208, 209, 195 | 99, 105, 92 | 50: **missed** |
| CPU s of the nodes; of the clients | 181, 182, 170; 116, 116, 108 | 92, 98, 85; 49, 51, 45 | |
| First step, s | 1.86, 1.99, 1.68 | 0.50, 0.58, 0.45 | 0.6: met |
| Stall, % | 0.34, 0.36, 0.30 | 0.30, 0.29, 0.28 | |
| Median read, ms | 238, 233, 208 | 85, 91, 80 | |
| Source, MiB | 33, 20, 25 | 0, 0, 1 | |

A read costs 0.47 to 0.50 times as much. The [smaller jobs on a busy Xeon](../design/batched-hits.md#result) gave 0.33 to 0.35, and [later profiles](../design/batched-hits.md#the-whole-scenario) explain most of the difference in CPU time.

## `fast_epochs`

| Measure | Before | After | Target |
|---|---|---|---|
| Stall, % | 45.6, 39.9, 36.1 | 32.2, 30.3, 23.2 | 1: **missed** |
| Wall, s | 58.4, 53.8, 50.7 | 47.8, 46.7, 42.7 | |
| Worst step, ms | 1,692, 1,924, 1,384 | 984, 903, 859 | |
| CPU s/GiB | 3.95, 4.14, 4.05 | 4.22, 4.25, 3.91 | |
| Source, GiB | 95.3, 92.0, 89.4 | 24.4, 25.6, 24.2 | |
| CPU s of the source, which the figure for a GiB excludes | 193, 197, 189 | 81, 82, 69 | |

**The CPU time for a GiB did not fall:** it is 1.07, 1.03 and 0.96 times that of the release. The stall is 0.64 to 0.76 times the release's, and the previous measurement had 0.60 to 0.79,
so these runs show no gain from the [changes since then](fast-epochs-profile.md#kept).

## `restart_herd`

| Measure | Before | After |
|---|---|---|
| Wall, s; the link's limit is 20.48 | 21.68, 21.74, 21.38 | 21.41, 21.39, 21.53 |
| Source, MiB | 512, 512, 512 | 512, 512, 512 |
| CPU s/GiB | 5.51, 5.71, 5.43 | 5.41, 5.77, 5.28 |

## Not measured

Raw TCP on this machine, `sample_reads` with all 60 steps, `frequent_failures` without snapshots on e54bc4b0, uploads, any competing system, and every commit after e54bc4b0.
