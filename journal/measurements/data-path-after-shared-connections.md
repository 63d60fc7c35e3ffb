# The data path after shared connections

*Before* is ceeaef7, whose data path is that of the release 1f1213b. *After* is a2bc2c60, with the changes to announcements, source hedges, connections,
uploads and collection. They are measured together, so no figure here is the gain of one change.

## Method

The commits alternated three times, without a warm-up, on an otherwise idle AMD EPYC virtual machine with 32 cores and no AVX-512. Each cell lists every run in order.
`fast_epochs` and `slow_links` ran on one machine, and the rest on another. All runs use TLS and the defaults, with files in tmpfs.
No run had a failed read, a wrong byte or a timeout.

```sh
options="--tls --scratch-directory /dev/shm/bench --json result.json"
./dev bench bench/scenarios/fast_epochs.toml $options --loopback
./dev bench bench/scenarios/fast_epochs.toml $options --loopback --override jobs.0.announce_steps=0
./dev bench bench/scenarios/fast_epochs.toml $options --loopback --set security.encrypt_payloads=false
./dev bench bench/scenarios/slow_links.toml $options
./dev bench bench/scenarios/restart_herd.toml $options
./dev bench bench/scenarios/sample_reads.toml $options --loopback --override jobs.0.step_count=30
./dev exec python -m bench.interfaces.uploads publish save    # the script of a2bc2c60, on both commits
./dev exec python -m bench.collection --group-sizes 8
```

The physical host has other tenants. In the first machine's rounds, which took 190 to 250 s, the virtual CPUs waited for it for 20, **289** and 4 s before, and for **224**, 28 and 16 s after.
The two rounds in bold have the worst stalls without announcements. On the second machine, the waits were 7 to 80 s.

## `fast_epochs`

| Variant | Commit | Stall, % | Wall, s | Source, MiB | Source requests | CPU s/GiB |
|---|---|---|---|---|---|---|
| Default | Before | 36.4, 37.5, 40.3 | 50.9, 51.4, 54.0 | 89,871, 88,329, 91,585 | 31,925, 32,076, 32,991 | 4.06, 4.09, 4.02 |
| | After | 28.7, 26.6, 24.0 | 45.5, 44.8, 43.0 | 24,068, 25,543, 24,101 | 18,237, 18,113, 17,966 | 4.16, 3.93, 4.00 |
| `announce_steps = 0` | Before | 18.7, 26.8, 20.2 | 40.2, 44.7, 41.4 | 24,490, 27,278, 26,183 | 16,873, 17,662, 17,070 | 3.77, 3.93, 3.81 |
| | After | 28.0, 20.9, 20.5 | 45.1, 41.5, 41.2 | 23,856, 26,140, 25,629 | 17,834, 17,960, 18,496 | 3.98, 3.78, 3.83 |
| `encrypt_payloads = false` | After | 4.0, 2.5, 2.7 | 34.3, 33.9, 34.0 | 25,797, 26,628, 27,537 | 17,765, 18,127, 18,310 | 2.48, 2.59, 2.41 |

- [Announcements](../design/announcements-cost-no-hits.md) no longer cost source bytes: the default reads 0.27 times as much as before.
- **They still cost time.** The job stalls more with them than without in each round, by 0.7, 5.7 and 3.5 points, and uses about 4% more CPU. The cause was not isolated.
- **The CPU time for a GiB with TLS did not change**, and it is the limit. With [payloads outside TLS](../design/payloads-outside-tls.md), it falls by 38% and the stall by nine tenths.
- Without announcements, the stall is unchanged within the noise, and the source receives 5% more requests. Source hedges may be the cause; they were not counted separately.
- Nodes accepted more connections during the job: 272 to 282 with TLS payloads, against 239 to 255.

## Slow links

| Scenario | Measure | Before | After |
|---|---|---|---|
| `slow_links` | Stall, % | 0.27, 0.27, 0.18 | 0.19, 0.19, **0.98** |
| | Worst step, ms | 30, 3, 2 | 3, 3, **213** |
| | Source, MiB | 511, 505, 578 | 571, 583, 468 |
| | Hedged, MiB | 53, 82, 110 | 72, 121, 113 |
| | CPU s/GiB | 5.96, 6.21, 5.92 | 5.74, 6.09, 5.77 |
| | Connections accepted by nodes during the job | 225, 124, 99 | 107, 115, 150 |
| `restart_herd` | Wall, s; the link's limit is 20.48 | 21.55, 21.53, 21.69 | 21.59, 21.44, 21.76 |
| | Source, MiB | 512, 512, 512 | 512, 512, 512 |
| | CPU s/GiB | 5.43, 5.57, 5.77 | 5.41, 5.53, 5.30 |
| | Connections accepted by nodes during the job | 540, 920, 896 | 929, 907, 908 |

One step accounts for most of the bad run of `slow_links`, in a round with little waiting for the host. It is within the target of 1.5%, and an
[earlier release](plan-driven-results.md) had a run of 2.09% on 8 cores. Three runs cannot show whether such steps became more frequent.

## `sample_reads`, 30 steps

| Measure | Before | After |
|---|---|---|
| First step, s | 1.63, 1.46, 1.54 | 0.87, 0.86, 0.94 |
| Stall, % | 0.35, 0.34, 0.35 | 0.31, 0.31, 0.31 |
| CPU for a read, µs | 185, 191, 198 | 183, 187, 183 |
| Connections accepted by nodes during the job | 73, 109, 114 | 57, 48, 49 |

## Uploads

One writer sends 2 GiB to a source server. The save includes the [copy of the caller's memory](../design/upload-pipeline.md#borrowed-memory).

| Workload | Measure | Before | After |
|---|---|---|---|
| `publish` | s | 4.17, 4.56, 4.76 | 1.05, 0.97, 1.00 |
| | CPU s/GiB, all processes | 3.97, 4.22, 4.26 | 3.62, 3.85, 3.26 |
| | Of which the client | 2.19, 2.41, 2.40 | 1.84, 1.97, 1.68 |
| | Of which the source | 1.78, 1.81, 1.85 | 1.77, 1.87, 1.57 |
| Save with `CheckpointWriter` | s | 4.38, 4.50, 4.38 | 1.51, 1.66, 1.50 |
| | CPU s/GiB, all processes | 4.97, 5.33, 5.13 | 4.66, 4.94, 4.62 |
| | Of which the client | 2.43, 2.52, 2.41 | 2.04, 2.16, 2.02 |
| | Of which the source | 1.51, 1.70, 1.68 | 1.74, 1.82, 1.65 |
| | Of which the node | 1.02, 1.10, 1.05 | 0.88, 0.96, 0.95 |
| Save with `FileSystemWriter` | s | 1.44, 1.56, 1.52 | 1.60, 1.62, 1.46 |

By the medians, a publish is 4.6 times as fast and a save 2.9 times. **Both aims are missed:** the CPU time fell by 14% and 9% instead of half, and a save takes
0.94 to 1.03 times as long as `FileSystemWriter` instead of half as long. The gain comes from using several cores.

## Collection

Three consecutive runs of a2bc2c60 alone.

| Operation | s | |
|---|---|---|
| `gc` of 229,376 blobs, at 20 ms of source latency | 13.6, 14.6, 13.9 | 16,855, 15,731 and 16,473 blobs/s |
| `pin list` of 131,072 pins, 8 in a record | 9.1, 10.1, 4.8 | 3,072, 16,000 and 0 were listed as stale. **The target of 2 s is missed** |

## Not measured

`training_job`, `sample_reads` with all 60 steps, uploads to a directory or S3, pins with a record each, and any competing system.
