# Measurements of release 3cccc37

The performance page of that release, before reads were scheduled from the plan. [plan-driven-results.md](plan-driven-results.md) compares it with its successor.

## Headline results

All use mutual TLS, except raw TCP. Lower is better. Commit 059ee5d is the previous release.

| Workload | Tidepool | 059ee5d | nginx | Direct | Raw TCP |
|---|---|---|---|---|---|
| 1,000 machines: restore of 256 MiB, s | 11.8, 11.8 | | 60+, timed out | 60+, timed out | 5.8, 5.8 |
| 1,000 machines: stall with a paused peer and no prefetch, % | 13.3 | | | | 5.0 |
| 8 hosts on fast links: restore of 8 GiB, s | 10.8 (13.8) | 9.0 (11.6) | | | 3.6 (3.9) |
| 8 hosts on fast links: 96 GiB of cached shards, s | 11.9 (12.3) | 11.9, 13.0 | 16.7 | | 5.2 (5.5) |
| 16 hosts: cold scan of a request-limited source, s | 30.2 (30.2) | 162.5 | | 29.0 (29.1) | |
| 128 hosts at 25 MiB/s: restore of 512 MiB (link limit 20.5), s | 21.9, 22.1 | 22.3 | | | |

The first two rows are `cluster/herd` and `cluster/slow_peer` on [separate machines](#separate-machines). The others are
`fast_restore`, `fast_shards`, `request_limited_source` and `restart_herd`. The [training job](#training-jobs) has its own table.

## Method

A figure with parentheses is the median of three runs, and the worst. Any other cell lists every run, and an empty
one was not measured. No run in a table had a failed read or a wrong byte. Tidepool uses its defaults, nginx is
[tuned for each scenario](../../docs/benchmarks.md#systems), and `direct` reads the source without a cache.

```sh
./dev bench bench/scenarios/NAME.toml --tls --system tidepool,tcp --repeat 3 \
    --scratch-directory /dev/shm/bench --other-build old=../old/build/release/bin
./dev exec python -m bench.plot_results docs/performance.md docs/results.svg
```

Unless a section says otherwise, all hosts are processes on one 32-core AMD EPYC virtual machine that runs only
benchmarks, with 125 GiB of memory and Linux 6.18. The source's and the caches' files are in memory. The machine's physical
host has other tenants, so compare systems only within a scenario, whose runs share one machine.

| Scenarios | Commit | Runs |
|---|---|---|
| `fast_restore`, `fast_shards` | 45cdf02 | Alone and alternating, with `--loopback`. `fast_shards` is halved by `--override jobs.0.step_count=96` |
| `training_job` | 45cdf02 | The builds alternate, 50 s apart, so three overlap. `--override jobs.0.step_count=44` keeps every kind of fault |
| `cyclic_scan`, `whole_shards`, `request_limited_source`, `small_reads` | 650df46 | Two or three at a time |
| `restart_herd`, `slow_peer`, `flapping_peers` | 3da6469 | Alone; the two runs of `flapping_peers` side by side |

[Benchmarks](../../docs/benchmarks.md) describes the harness. The journal has [figures of earlier commits](earlier-measurements.md)
for what is not measured here: local and flash hits, eviction policies, publishing, the control plane, the gateway and the mount.

## Fast links

Eight hosts share the 32 cores and the memory bus, and no link is limited. CPU time is that of the nodes, the clients and
the metadata tier, for each GiB delivered.

| Scenario | System | Time without TLS, s | CPU s/GiB without TLS | CPU s/GiB with TLS |
|---|---|---|---|---|
| `fast_restore` | Tidepool | 6.1 (6.4) | 1.8 (1.8) | 3.4 (4.0) |
| | 059ee5d | 8.8 | 2.4 | 3.3 (3.7) |
| | Raw TCP | Above | 1.6 (1.6) | |
| `fast_shards` | Tidepool | 7.0 | 1.6 | 3.1 (3.1) |
| | 059ee5d | 11.0 | 2.4 | 3.3, 3.5 |
| | nginx | 9.8 | 2.2 | 4.1 |
| | Raw TCP | Above | 1.4 (1.4) | |

With TLS, a restore is no faster than in the previous release, and it varies: the best run took 8.0 s, and the worst had
reads of over 6 s. The journal has the [roofline of the transport](../design/transport-cost.md) and of
[memory traffic](../design/memory-passes.md).

`python -m bench.interfaces.python_peer_hits` reads peer hits into one Python process, with TLS, in GiB/s (commit 650df46).
Its nodes have 512 MiB of memory, and so one thread each.

| Streams | Beside a node | Without a node | Raw TCP |
|--:|---|---|---|
| 1 | 1.48 (1.34) | 1.23 (1.13) | 2.8 (2.4) |
| 4 | 1.50 (1.22) | 1.19 (1.16) | 9.7 (8.8) |
| 16 | 1.49 (1.44) | 1.12 (0.94) | 20.3 (18.9) |

## Training jobs

In `training_job`, 64 hosts restore a checkpoint, scan a dataset larger than the caches and save checkpoints, while caches
are paused and killed and the etcd leader fails. The other two scans have 32 hosts. Commit 01695ee is the
[baseline](baseline.md).

| Scenario | System | Stall % | First step s | Source GiB | Bytes received / read | CPU s/GiB |
|---|---|---|---|---|---|---|
| `training_job` | Tidepool | 0.05 (0.11) | 10.7 (11.0) | 9.9 (10.1) | 1.14 (1.14) | 6.9 (7.1) |
| | 059ee5d | 0.12 (0.14) | 11.0 (12.6) | 10.3 (10.4) | 1.24 (1.24) | 8.3 (8.7) |
| | 01695ee | 0.05 (0.12) | 12.9 (13.0) | 10.5 (10.7) | 1.25 (1.25) | 8.7 (9.4) |
| `cyclic_scan` | Tidepool | 0.18, 0.39 | 1.0, 1.2 | 25.5, 25.5 | 1.06, 1.07 | 4.8, 5.0 |
| | 059ee5d | 0.41 | 1.1 | 26.2 | 1.64 | 7.8 |
| `whole_shards` | Tidepool | 0.01, 0.02 | 2.9, 3.1 | 52.5, 52.7 | 1.25, 1.26 | 4.9, 4.9 |
| | 059ee5d | 0.02 | 3.3 | 55.4 | 1.72 | 7.4 |

The builds' stalls and first steps in `training_job` have overlapping ranges. `cyclic_scan` reads 1.06 times as much from
the source as a perfect cache.

In `request_limited_source`, Tidepool's source requests average 5.9 MiB, against 1 MiB in 059ee5d, and its hosts receive 1.88
times the bytes that they read.

## Slow peers

| Scenario | System | Stall % | Worst step ms | Read p99.9 ms | Hedged bytes % |
|---|---|---|---|---|---|
| `slow_peer`: 128 hosts, no prefetch | Tidepool | 7.8 | 88 | 74 | 0.6 |
| `flapping_peers`: 500 ms of prefetch | Tidepool | 1.3 | 108 | 497 | 2.6 |
| | 059ee5d | 1.4 | 124 | 551 | 2.3 |

With TLS, nginx timed out in `slow_peer`, using over 2,000 CPU s/GiB. Its configuration probably needs retuning there, so
that run is no comparison.

## Random jobs

Of 40 [random jobs](../../docs/benchmarks.md#random-jobs), seeds 7000 to 7039, 24 pass. Eight more only read too much from the source.
Four stall over 3%, up to 62%, and two do not finish. Each ran once with TLS, at commit 3da6469, on a machine with 8 cores,
which may inflate the stalls.

One cause is known. Each concurrent source request has its own connection, so a burst of announced small objects can open
over 13,000 to `tidepool source`, whose TLS handshakes then time out.

## Small reads

`small_reads` issues cold, unaligned 16 KiB reads without prefetch.

| System | Stall % | Median ms | p99.9 ms | CPU ms a read | Source bytes / read | Bytes received / read |
|---|---|---|---|---|---|---|
| Tidepool | 39.5 (40.1) | 24 (25) | 215 (259) | 2.3 (2.4) | 1.96 (1.96) | 4.3 (4.3) |
| `direct` | 35.4 (36.1) | 15 (16) | 77 (106) | 0.47 (0.49) | 1.00 (1.00) | 1.03 (1.03) |

## Separate machines

These are 1,000 one-core virtual machines at commit 0a75897: 903 hosts (899 where marked *), 62 sources, 31 regional nodes,
3 metadata machines and a coordinator. Their network is a mesh of user-space tunnels that shares each machine's core, and
processor speeds differ by up to a factor of two. [Each machine runs](../../docs/benchmarks.md#several-machines)
`python -m bench bench/scenarios/cluster/NAME.toml --tls --host-list FILE --host-index N --hosts all`.

| Scenario | Result, besides the headline figures |
|---|---|
| `training_job`, with killed caches and a partition | 0.17% stall; worst step 7 ms; first step 11.2 s |
| `herd` | The source sends 1.41 and 1.08 times the checkpoint. After 60 s, nginx * had delivered 79% and `direct` * 39% |
| `herd` without TLS * | 12.9 s; the source sends 1.03 times the checkpoint |
| `herd_sliced` | 12.3 s; the source sends 1.01 times the checkpoint |
| `slow_peer` | Median read 32 ms (raw TCP: 7 ms); 8.2% of the bytes hedged |
| `shards`, cold, half the dataset * | 11.2% stall, nearly all in two steps; first step 16.3 s |
| `paused_shards` *: 64 MiB a step without prefetch | 58.9% stall. Steps with a paused peer wait 3.1 and 3.3 s, the others 2.9 to 4.2 s |

Two set-ups failed when source machines were saturated: the first of `training_job`, and that of `shards` with its whole
dataset. Simultaneous opens take the one-core metadata machines up to 3.2 s of a restore and 9.2 s of the first step of `shards`.

On other machines, the previous release's `herd` was faster: 9.8 and 10.8 s, possibly without TLS.
The journal has [simulations of 4,096 and 16,384 hosts](separate-machines.md).

## Targets

| Workload | Target | Result |
|---|---|---|
| `fast_restore` | 1.8 × raw TCP's time; 1.25 × without TLS | **Missed:** 3.0 ×; 1.7 × |
| `fast_shards` | The same | **Missed:** 2.3 ×; 1.33 × |
| | 2.5 × nginx's rate | **Missed:** 1.4 ×, with and without TLS |
| Peer hits from Python | 70% of raw TCP, growing with cores | **Missed:** 53% with one stream, 7% with 16 |
| `request_limited_source` | 1.2 × its bound | Met: 1.18 × |
| `restart_herd`, `training_job`, `cyclic_scan`, `whole_shards` | No slower than 059ee5d | Met |
| | Two thirds of its CPU time | **Missed** in the first two: 0.93 and 0.84. Met in the others: 0.63 and 0.66 |
| Scans | Hosts receive 1.3 × what they read | Met in those three. **Missed** in `request_limited_source` |
| Random jobs | 36 of 40 pass, and none stalls over 3% | **Missed:** both |
| `slow_peer` | 2% hedged; half of nginx's p99.9 | The first is met, the second not measured |
| `flapping_peers` | No added stall | **Missed** |
| `small_reads` | 2 × the CPU time of `direct`; 1.3 × the bytes on each hop | **Missed:** 4.9 ×; 2.0 × at the source |
| 1,000 machines: `training_job` | 0.5% stall | Met |
| 1,000 machines: `herd`, `herd_sliced` | 1.3 × and 1.4 × raw TCP's time; source 1.02 × | **Missed:** 2.0 × and 2.1 ×; the source bound in `herd` |
| 1,000 machines: `slow_peer` | Raw TCP's stall plus 2 points; 5% hedged | **Missed:** both |
| 1,000 machines: `shards`, cold | 1% stall; first step 3.5 s | **Missed:** both |
