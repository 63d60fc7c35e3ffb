# Bounds and features of random jobs

`bench.sweep` drew only warm jobs without checkpoints, and judged their stall fraction and source bytes. Four new
scenario files showed misses that it could not have found: slow links, a restart, an announced change of
dataset, and a cold start under a request limit. The stall fraction also hides a late first step and a lost
checkpoint. An engine tuned on those files would have been fitted to them.

## What a job is compared with

| Option | Outcome |
|---|---|
| Keep `1 − cache / dataset` as the bound | It is no lower bound. A system that knows the shuffle keeps exactly what the last, partial epoch reads. For seed 101 the formula gives 6,831 MiB, and the true bound 5,007 |
| Judge against the true bound | Unattainable. Seed 111 reads 3,071 MiB, less than the caches hold, so its bound is 0. Without foresight a cache misses 937 MiB |
| Use mean read sizes | Not a bound: in a `mixed` job, a few large objects dominate a step's bytes |
| Let the reader print its schedule | Earlier builds' readers cannot, and the sweep must judge those |
| Two figures, from a Python copy of the schedule | Chosen. The lower bound is reported, and the limits derive from a reference cache without foresight. It takes up to 3.4 s for a seed |

A test compares the copy's total bytes with what a real run delivered. Another runs Belady's rule on 24 small
jobs, with erasures and restarts: the bound never exceeds its misses, and is at least 80% of them less one step.

The limit on source bytes counts erased caches only in jobs with features. A base job keeps its earlier limit,
so that no job that used to fail passes because of the new rule. There an erasure can use up to 8 of the 10 points.

## Lower bounds

The lower bounds hold even for a system that knows every read and fault. They assume that content is
incompressible, that all stored or buffered bytes count as capacity, and that the caches hold no *cold*
data (outside `warm_datasets`) at time 0. `read_plan.py` lists the exact reads of every step. After a restart,
it resumes from the last checkpoint that was due, since any earlier one only adds steps.

- **First step.** Its distinct cold bytes, restore included, must leave the source, and each host's
  must cross its link. The bound is the longest of these transfers, less its token bucket's burst.
- **Restart.** A spare is empty, so its slice and batch must cross its link. Other hosts could hold theirs.
- **Wall time.** The sum of those bounds, the restart delay, and the computation of every step,
  repeated ones included.
- **Source bytes.** Divide the run at some instants into windows. The reads that are issued and
  completed within a window need their distinct bytes, and the caches held at most their capacity when it
  began. The source sends the difference within that window, so windows add up. The first window needs at
  least its cold bytes. The bound is the largest sum over all subsets of these instants:

| Instant | Steps completed before it | First step issued after it | Capacity |
|---|---|---|---|
| Time 0, or the kill of a restart before step *s* | Those before *s* | *s* | Without destroyed hosts and unused spares |
| The start of step *s* | Those before *s* | *s* + `prefetch_steps` | Without destroyed hosts and unused spares |
| A `kill_cache` with `erase_flash`, during step *s* | Those before *s* | *s* + `prefetch_steps` + 1 | Also without its hosts |

A stalling system meets `at_s` in an earlier step, so the bound takes the minimum over every possible *s*.
A restart's restore is left out, because the hosts wrote that checkpoint themselves. The request limit
adds no bound, because one request can cover many reads.

## Feasibility

Each feature resizes the source with the base job's rule, 1.6 × the missed share + 0.5 of the job's rate.
For seeds 0 to 319, a source that serves the reference's misses in deadline order delays no step after the
first. This model has no latency, slow links or pauses; the 0.5 is their reserve. The median limit on wall
time is 32 s, and the longest 54 s.

A request limit that forces merged requests was considered and left out. Whether such a job need stall depends on
how fast neighbors accumulate in the caches, and no simple model settled that. The drawn limit leaves a request for each
missed read, so it penalizes hedges and split reads. Only `cold_first_step` requires merging.

A base job can need over 30 GiB of disk. To fit in 8 GiB, 69% of seeds 0 to 999 get a smaller dataset, with the
same draws and therefore about the same cache ratio.

The start limit, 1.25 × the reference + 0.5 s, and the 1,600 MiB/s that the reference assumes for eight cores are
estimates. No system has yet shown that they are attainable for every seed.

## Commit 3cccc37

Single runs with TLS on 8-core machines. None of the six passes. Parentheses hold the bound and the limit.

| Seed | Features | Stall | First step s | Restart s | Wall / bound | Source / read |
|---|---|---|---|---|---|---|
| 100 | Restart, slow links, request limit | 1.7% | 2.90 (2.23, 3.49) | 5.78 (0.33, 2.38) | 1.39 | 0.20 (0.03, 0.12) |
| 103 | Mixture, restart | 0.07% | 1.47 (0.38, 3.12) | 2.06 (0.33, 3.14) | 1.08 | 0.24 (0.09, 0.20) |
| 104 | Slow links | 6.0% | 0.93 (0.00, 1.01) | | 1.09 | 0.37 (0.18, 0.41) |
| 105 | Mixture, restart | 0.33% | 4.07 (2.51, 3.90) | 2.34 (0.69, 1.86) | 1.08 | 0.66 (0.23, 0.45) |

In seeds 101 and 102 the source server stopped answering. They ended early, at 0.61 and 0.94 times their bound on wall time,
which improved the first summary's median. Totals now leave failed runs out, and count them separately.

## Pass criteria

The base job reads shards, ranges or small files from warm caches, with random capacities, prefetch depths and faults. Each
seed adds any of `cold_start`, `mixture_change`, `checkpoint`, `restart` (spares replace lost hosts), `slow_links` and
`request_limit`, unless `--features` names them. Datasets and caches shrink in proportion to fit `--max-disk-gib`. Other
options, such as `--other-build`, go to the harness.

| A job passes if | Limit |
|---|---|
| Stall fraction, without the restart | 1% |
| Worst stall of a step | 250 ms |
| Time to the first step, of the start and of the restart | 1.25 × the reference + 0.5 s |
| Wall time | Those limits, plus computation and restart delay at 1% stall. Resuming from an older checkpoint exceeds it |
| Source bytes | The reference + 10% of the bytes read. In a job without features, that 10% must also cover erased caches |

The *reference* is the expected cost of a perfect cache that knows neither future reads nor faults. It holds
one copy of the newest checkpoint, and then a fixed share of each dataset, in order of reads per byte. It
misses the rest, first reads of cold data, and what an erased cache held. Its start takes the source's
p99 latency, the start spread, and the longest transfer: through the source, a link or the machine's CPU.
The source is sized so that the reference need not stall.
