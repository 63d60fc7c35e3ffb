# Cost of the correctness fixes

This compares the release e71df29 with 9215e7e, 63 commits later. Later fixes, including those of recovery and fsspec, were not
measured.

- **Repeating a publish with `--base latest` takes 4.4 times as long.** It
  [reads every reused byte from the source](bug-publish-base-reuses-damaged-blob.md). Here the source was local and unthrottled,
  and had just written those bytes, so a remote source will cost more.
- **Publishing fresh files takes 10% longer**, and 29% more CPU time in the command. The likely cause is that they are
  [read twice](bug-publish-accepts-file-changed-through-mmap.md). No fix was timed by itself.
- **In every other figure, the ranges of the two commits overlap.** Three runs neither establish nor exclude these increases of
  the median: 9% in the first step of `training_job`, 7% in small commits, and 2% in the CPU time of a small read.

No figure of [the manual](../docs/performance.md) was changed. Its `training_job` has 44 steps, so only the first step is comparable.

## Method

One AMD EPYC virtual machine with 32 cores, no AVX-512, 126 GiB of memory and Linux 6.18 ran nothing else, but its physical host had
other tenants. Release builds of the two commits ran alternately, e71df29 first, three times each and without a warm-up.

Each run started a new cluster with the defaults of `tidepool up`, on ext4 and without TLS. It wrote and synchronized 32 random
files of 64 MiB, and timed `tidepool publish` of their directory, then the same command with `--base latest`. One Python process
then made 100 sequential commits to another dataset with `base="latest"`, each of one new 1 KiB object. After `tidepool down`, the
scenarios ran:

```sh
options="--tls --scratch-directory /dev/shm/bench"
./dev exec python -m bench bench/scenarios/small_reads.toml $options
./dev exec python -m bench bench/scenarios/restart_herd.toml $options
./dev exec python -m bench bench/scenarios/training_job.toml $options \
    --override jobs.0.step_count=18 --override jobs.0.publish.every_steps=8 \
    --override faults.0.at_s=14 --override faults.1.at_s=22 --override faults.2.at_s=34
```

To save time, the overrides shorten `training_job` from 64 steps to 18, which keep two checkpoints and every kind of fault but
do not finish an epoch.

## Results

Cells list every run in order. No scenario had a failed read, a wrong byte or a timeout, and no publish failed. Bold ranges do not
overlap those of e71df29.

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
