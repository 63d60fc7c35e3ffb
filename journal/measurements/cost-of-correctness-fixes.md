# Cost of the correctness fixes

This compares the release e71df29 with 44d0690. Later commits change only `recover --accept-loss`, the reply to a repeated commit and the Python connectors. No fix was timed by itself.

- **Repeating a publish with `--base latest` takes 3.6 times as long:** 1.6 s instead of 0.46 s for 2 GiB, and 4.4 to 5.1 times in the
  earlier measurements below. It [reads every reused byte from the source](../bugs/publish-base-reuses-damaged-blob.md). Here the source was
  local and unthrottled, and had just written those bytes, so a remote source will cost more.
- **`tidepool get` of 3,000 files of 4 KiB takes 4.5 times as long:** 1.45 s instead of 0.32 s, and 3.6 to 8.5 times earlier. The likely cause is
  [one serial `fsync` for each file](../bugs/get-names-file-before-sync.md), so the cost depends on the disk.
- **Publishing 2 GiB of fresh files takes 22% more CPU time in the command.** The likely cause is that files are
  [read twice](../bugs/publish-accepts-file-changed-through-mmap.md). Its wall time varied too much to show a cost, and was 10% longer in two earlier measurements.
- **`small_reads` stalls 37.3% instead of 37.0%**, and a checkpoint publish in `training_job` took 2% longer, with overlapping ranges.
- **In every other figure, the ranges of the two commits overlap.** Three runs neither establish nor exclude these increases of the median:
  in `training_job`, a stall of 0.15% instead of 0.08%, and 4% in the first step and the CPU time; 3% in `restart_herd`; 3% and 13% in small commits.

No figure of [the manual](../../docs/performance.md) or the README was changed. They give no time for these commands or for small
commits, and their figures for these scenarios have link limits, which this measurement lacks.

## Method

One AMD EPYC virtual machine with 32 cores, no AVX-512, 126 GiB of memory and Linux 6.18 ran nothing else, but its physical host had
other tenants. Release builds of the two commits ran alternately, e71df29 first, three times each and without a warm-up. All clusters
used loopback addresses and `AWS_EC2_METADATA_DISABLED=true`. The builds and runs took 22 minutes, or about 12 core-hours.

Each run started a new cluster with the defaults of `tidepool up`, on ext4 and without TLS, and timed these steps in order:

1. `tidepool publish` of 32 random files of 64 MiB, which had been written and synchronized, then the same command with `--base latest`.
2. 100 sequential commits from one Python process with `base="latest"`, each of one new 1 KiB object, then 200 to another dataset.
   An untimed commit created each dataset.
3. `tidepool publish` of 3,000 random, synchronized files of 4 KiB. After another untimed `sync`, `tidepool get` read that version for
   the first time, into a new directory. The copies were compared with the originals afterwards.
4. 200 sequential opens and closes of the first version of step 1, from one Python process whose `client.toml` had no `node_socket`.
   The first open includes the connection to the cluster.

After `tidepool down`, the scenarios ran. The directory `bench/` is identical in both commits.

```sh
options="--tls --loopback --ignore-link-limits --scratch-directory /dev/shm/bench"
./dev exec python -m bench bench/scenarios/small_reads.toml $options
./dev exec python -m bench bench/scenarios/restart_herd.toml $options
./dev exec python -m bench bench/scenarios/training_job.toml $options \
    --override jobs.0.step_count=18 --override jobs.0.publish.every_steps=8 \
    --override faults.0.at_s=14 --override faults.1.at_s=22 --override faults.2.at_s=34
```

To save time, the overrides shorten `training_job` from 64 steps to 18, which keep two checkpoints and every kind of fault but
do not finish an epoch. On loopback the source keeps its limits, but the hosts' link rates and the regional tier's bandwidth and
latency do not apply.

## Results

Cells list every run in order. No scenario had a failed read, a wrong byte or a timeout, no publish failed, and every downloaded small
file equaled its original. Bold ranges do not overlap those of e71df29.

| Measurement | e71df29 | 44d0690 | Ratio of medians |
|---|---|---|--:|
| `training_job`: stall, % | 0.084, 0.080, 0.158 | 0.249, 0.145, 0.107 | 1.73 |
| First step, s | 5.38, 5.49, 6.11 | 6.01, 5.48, 5.72 | 1.04 |
| Wall, s | 43.2, 43.5, 44.3 | 44.3, 43.9, 43.8 | 1.01 |
| Source, MiB | 4,360, 4,278, 4,536 | 4,535, 4,389, 4,355 | 1.01 |
| CPU, s/GiB | 4.452, 4.437, 4.793 | 4.898, 4.628, 4.577 | 1.04 |
| Median checkpoint publish, s | 5.70, 5.78, 5.72 | 5.82, 6.01, 5.76 | 1.02 |
| `restart_herd`: first step and wall, s | 7.75, 8.12, 9.45 | 9.66, 8.19, 8.40 | 1.03 |
| Source, MiB | 512, 512, 512 | 512, 512, 512 | 1.00 |
| CPU, s/GiB | 3.519, 3.681, 4.026 | 4.364, 3.723, 3.786 | 1.03 |
| `small_reads`: CPU, ms/read | 2.034, 2.175, 2.248 | 2.096, 2.004, 2.093 | 0.96 |
| Stall, % | 36.4, 37.1, 37.0 | **37.5, 37.3, 37.3** | 1.01 |
| Median read, ms | 18.4, 19.0, 19.6 | 18.5, 18.4, 18.7 | 0.97 |
| `publish` of fresh 2 GiB, s | 6.92, 2.77, 3.32 | 3.12, 2.95, 2.95 | 0.89 |
| CPU of the command, s | 2.73, 2.82, 3.06 | **3.45, 3.20, 3.43** | 1.22 |
| The same with `--base latest`, s | 0.457, 0.407, 0.466 | **2.097, 1.515, 1.644** | 3.60 |
| CPU of the command, s | 0.83, 0.90, 1.02 | **2.99, 2.24, 2.56** | 2.84 |
| 100 small commits, s | 6.14, 6.60, 5.57 | 6.45, 4.24, 6.33 | 1.03 |
| 200 small commits, s | 12.41, 11.86, 11.96 | 13.50, 8.26, 13.64 | 1.13 |
| `publish` of 3,000 files of 4 KiB, s | 0.156, 0.133, 0.141 | 0.140, 0.111, 0.164 | 0.99 |
| CPU of the command, s | 0.110, 0.090, 0.104 | 0.111, 0.099, 0.125 | 1.07 |
| `get` of those files, s | 0.321, 0.288, 0.373 | **1.450, 1.229, 1.521** | 4.52 |
| CPU of the command, s | 0.307, 0.259, 0.343 | **0.751, 0.635, 0.799** | 2.45 |
| 200 opens and closes without a node, s | 1.815, 1.724, 2.101 | 2.095, 1.277, 1.843 | 1.02 |
| The first of them, ms | 18.7, 17.5, 19.5 | 20.6, 13.4, 17.5 | 0.94 |
| Whole run: wait of the virtual CPUs for the host, s | 13, 4, 128 | 74, 13, 20 | |

The last row shows contention from other tenants. The run of each commit with the longest wait also had its worst stall and first step in
`training_job`, and its slowest `restart_herd`.

## Earlier measurement of 7ba2504

7ba2504 is 250 commits after e71df29. The method and the type of machine were the same, and no read or publish failed.

| Measurement | e71df29 | 7ba2504 | Ratio of medians |
|---|---|---|--:|
| `training_job`: stall, % | 0.108, 0.372, 0.087 | 0.090, 0.123, 0.117 | 1.08 |
| First step, s | 5.57, 6.59, 5.46 | 5.82, 5.74, 5.69 | 1.03 |
| Wall, s | 43.6, 44.5, 43.2 | 44.1, 43.9, 44.0 | 1.01 |
| Source, MiB | 4,433, 4,526, 4,465 | 4,462, 4,225, 4,344 | 0.97 |
| CPU, s/GiB | 4.718, 4.928, 4.530 | 4.685, 4.529, 4.605 | 0.98 |
| Median checkpoint publish, s | 5.79, 5.62, 5.56 | 5.91, 5.77, 5.89 | 1.05 |
| `restart_herd`: first step and wall, s | 8.46, 8.73, 9.41 | 8.56, 9.12, 8.80 | 1.01 |
| Source, MiB | 512, 512, 512 | 512, 512, 512 | 1.00 |
| CPU, s/GiB | 3.852, 3.916, 4.103 | 3.867, 3.949, 3.946 | 1.01 |
| `small_reads`: CPU, ms/read | 1.997, 2.098, 2.108 | 2.025, 2.125, 2.159 | 1.01 |
| Stall, % | 35.9, 36.2, 37.2 | 36.9, 36.4, 37.4 | 1.02 |
| Median read, ms | 18.4, 18.5, 18.7 | 18.4, 18.6, 18.8 | 1.01 |
| `publish` of fresh 2 GiB, s | 2.93, 2.71, 2.65 | **2.97, 3.10, 2.97** | 1.10 |
| CPU of the command, s | 3.01, 2.78, 2.67 | **3.47, 3.59, 3.31** | 1.25 |
| The same with `--base latest`, s | 0.426, 0.337, 0.327 | **1.654, 1.819, 1.733** | 5.14 |
| CPU of the command, s | 0.92, 0.96, 0.91 | **2.39, 2.69, 2.49** | 2.72 |
| 100 small commits, s | 5.02, 5.04, 4.82 | 5.73, 4.64, 4.93 | 0.98 |
| 200 small commits, s | 10.09, 11.64, 8.91 | 11.41, 9.47, 9.68 | 0.96 |
| `publish` of 3,000 files of 4 KiB, s | 0.119, 0.122, 0.123 | 0.126, 0.132, 0.123 | 1.03 |
| CPU of the command, s | 0.088, 0.092, 0.094 | **0.102, 0.110, 0.105** | 1.14 |
| `get` of those files, s | 0.321, 0.347, 0.328 | **1.293, 1.187, 1.181** | 3.62 |
| CPU of the command, s | 0.271, 0.289, 0.281 | **0.651, 0.626, 0.642** | 2.28 |
| 200 opens and closes without a node, s | 1.512, 1.599, 1.258 | 1.521, 1.172, 1.414 | 0.94 |
| The first of them, ms | 14.2, 17.3, 12.6 | 14.3, 11.8, 17.5 | 1.01 |
| Whole run: wait of the virtual CPUs for the host, s | 7, 126, 36 | 27, 36, 15 | |

The last row shows contention from other tenants. The run with the longest wait also had the worst stall and first step in
`training_job`.

## Earlier measurement of 1c33f64

1c33f64 is 171 commits after e71df29. The method and the type of machine were the same, without the opens. The commands were timed by
another script, whose CPU times had a resolution of 0.01 s, so the 11% for small files is one tick. The wall time of e71df29's fresh
publish varied too much for its ratio to show a cost.

No scenario had a failed read, a wrong byte or a timeout, no publish failed, and every downloaded file equaled its original.

| Measurement | e71df29 | 1c33f64 | Ratio of medians |
|---|---|---|--:|
| `training_job`: stall, % | 0.079, 0.742, 0.088 | 0.273, 0.090, 0.129 | 1.46 |
| First step, s | 5.68, 9.16, 5.69 | 6.45, 5.78, 5.77 | 1.02 |
| Wall, s | 43.6, 47.4, 43.7 | 44.6, 43.9, 43.9 | 1.01 |
| Source, MiB | 4,478, 4,605, 4,463 | 4,596, 4,411, 4,413 | 0.99 |
| CPU, s/GiB | 4.535, 5.670, 4.428 | 5.174, 4.381, 4.711 | 1.04 |
| Median checkpoint publish, s | 5.67, 5.71, 5.67 | **5.74, 5.87, 5.79** | 1.02 |
| `restart_herd`: first step and wall, s | 9.33, 12.56, 8.89 | 10.15, 8.27, 9.27 | 0.99 |
| Source, MiB | 512, 512, 512 | 512, 512, 512 | 1.00 |
| CPU, s/GiB | 4.199, 4.515, 3.922 | 4.042, 3.703, 4.027 | 0.96 |
| `small_reads`: CPU, ms/read | 2.062, 2.113, 1.949 | 2.222, 2.031, 2.055 | 1.00 |
| Stall, % | 36.9, 37.2, 36.3 | 37.3, 36.9, 37.1 | 1.01 |
| Median read, ms | 18.6, 18.7, 18.3 | 19.4, 18.6, 18.7 | 1.01 |
| `publish` of fresh 2 GiB, s | 6.37, 3.27, 2.49 | 3.07, 3.36, 3.16 | 0.97 |
| CPU of the command, s | 2.99, 3.30, 2.43 | **3.39, 3.66, 3.48** | 1.16 |
| The same with `--base latest`, s | 0.387, 0.505, 0.314 | **1.739, 2.019, 1.764** | 4.56 |
| CPU of the command, s | 0.95, 1.16, 0.86 | **2.43, 2.73, 2.51** | 2.64 |
| 100 small commits, s | 5.604, 5.815, 4.406 | 5.295, 6.719, 4.966 | 0.94 |
| 200 small commits, s | 11.55, 11.96, 9.12 | 12.01, 12.92, 10.76 | 1.04 |
| `publish` of 3,000 files of 4 KiB, s | 0.152, 0.130, 0.093 | 0.139, 0.119, 0.121 | 0.93 |
| CPU of the command, s | 0.09, 0.09, 0.07 | **0.12, 0.10, 0.10** | 1.11 |
| `get` of those files, s | 0.357, 0.323, 0.299 | **2.748, 1.564, 3.078** | 8.51 |
| CPU of the command, s | 0.32, 0.28, 0.26 | **2.07, 0.89, 2.34** | 7.39 |
| Whole run: wait of the virtual CPUs for the host, s | 21, 498, 55 | 170, 13, 66 | |

The last row shows contention from other tenants. The run of each commit with the longest wait also had its worst stall and first
step in `training_job`, and its slowest `restart_herd`. The cause of the first publish's 6.37 s is unknown.

## Earlier measurement of 9215e7e

9215e7e is 63 commits after e71df29, before later fixes such as those of recovery and fsspec. The method and the type of machine were
the same, without the 200 commits, the small files and the opens.
However, the scenarios ran without `--loopback --ignore-link-limits`, in network namespaces with link limits, so their times are
not comparable with those above.

No scenario had a failed read, a wrong byte or a timeout, and no publish failed. Only the ranges of `publish` did not overlap. The
increases of 9% in the first step of `training_job`, 7% in small commits and 2% in the CPU time of a small read were neither
established nor excluded.

| Measurement | e71df29 | 9215e7e | Ratio of medians |
|---|---|---|--:|
| `training_job`: stall, % | 0.066, 0.092, 0.108 | 0.107, 0.095, 0.090 | 1.03 |
| First step, s | 9.96, 9.82, 10.09 | 10.85, 9.75, 11.03 | 1.09 |
| Wall, s | 49.9, 49.6, 49.6 | 49.5, 49.9, 50.3 | 1.00 |
| Source, MiB | 4,340, 4,315, 4,511 | 4,569, 4,379, 4,379 | 1.01 |
| CPU, s/GiB | 5.94, 5.92, 6.07 | 5.80, 5.89, 5.99 | 0.99 |
| Median checkpoint publish, s | 6.56, 6.70, 6.70 | 6.41, 6.64, 6.86 | 0.99 |
| `restart_herd`: first step and wall, s | 22.6, 21.9, 21.7 | 21.9, 21.5, 21.6 | 0.99 |
| Source, MiB | 512, 512, 512 | 512, 512, 512 | 1.00 |
| CPU, s/GiB | 5.57, 5.58, 5.66 | 5.58, 5.60, 5.47 | 1.00 |
| `small_reads`: CPU, ms/read | 2.304, 2.294, 2.211 | 2.346, 2.360, 2.303 | 1.02 |
| Stall, % | 38.3, 38.7, 38.3 | 38.3, 38.3, 37.5 | 1.00 |
| Median read, ms | 23.6, 23.8, 23.3 | 23.8, 23.9, 23.5 | 1.01 |
| `publish` of fresh 2 GiB, s | 2.61, 2.53, 2.38 | **2.82, 2.77, 2.75** | 1.10 |
| CPU of the command, s | 2.73, 2.67, 2.58 | **3.57, 3.45, 3.40** | 1.29 |
| The same with `--base latest`, s | 0.330, 0.310, 0.315 | **1.283, 1.539, 1.379** | 4.38 |
| CPU of the command, s | 1.22, 1.14, 1.21 | **2.04, 2.58, 2.27** | 1.87 |
| 100 small commits, s | 4.51, 4.08, 4.74 | 4.36, 4.84, 5.21 | 1.07 |

`restart_herd` has no steps, and so no stall. The wall time of `training_job` exceeds the first step plus 36 s of computation by 3
to 4 s, probably for the last checkpoint, so equal wall times do not show that the first steps are equal.
