# Baseline

Later versions are measured against commit `01695ee2f3978ae2f5192a9481a940ef1c0d89d5`. It is the
first commit on which all five scenarios were run at full size and met the exit conditions: no
failed read, no wrong byte, less stall than `direct` in `training_job`, and at most 1.05 times the
checkpoint read from the source in `restart_herd`.

These are single runs of `./dev bench bench/scenarios/NAME.toml` on an otherwise idle 32-core AMD
EPYC virtual machine, with up to three scenarios at a time. Repeated runs of this commit are in
[earlier-measurements.md](earlier-measurements.md).

| Scenario | Stall | First step | Read p99.9 | Source MiB | Hedged MiB |
|---|---|---|---|---|---|
| `training_job` | 0.10% (`direct`: 32%) | 10.4 s, 1.20 × bound | 3,060 ms | 15,604 | 77 |
| `restart_herd` | | 22.8 s, 1.11 × bound | 2,110 ms | 515, 1.005 × | 0.2 |
| `slow_peer` | 8.9%, worst step 141 ms | 0.15 s | 68 ms | 38 | 58 |
| `whole_shards` | 0.02% | 3.1 s | 3,120 ms | 56,953 | 177 |
| `cyclic_scan` | 0.27% | 1.0 s | 1,070 ms | 26,985, 1.10 × bound | 0.5 |

Its results depend on the machine. In three later runs, with the three scans started together on a
virtual machine whose host had other tenants, `whole_shards` stalled 2.1 to 3.3% and the first step of
`training_job` took 11.8 to 12.6 s. Only runs that alternate on one machine are comparable.

## Gaps at this commit

The other scenarios, in the same pass, missed these targets:

| Scenario | Result | Target |
|---|---|---|
| `shared_cache` | The scan slows the other job from 34.5 s to 66.0 s. It evicts that job's data, 21% of whose reads then queue at the source for up to 1.1 s | 10% slower |
| `herd_sliced` | 16.9 s, 1.65 × bound | 1.5 × |
| `herd_uneven_hosts` | Source bytes 1.27 × | 1.1 × |
| `herd_paused_peers` | Source bytes 1.12 × | 1.1 × |
| `small_reads` | Median latency 25.7 ms and p99 143 ms; `direct` has 14.9 and 52 | One round trip per hop |

## What failed before it

The first end-to-end build (96f46dc) returned the right bytes everywhere, but two failures appeared
only at 128 hosts. Both were measured on a machine with a load average of 60 to 90.

- `restart_herd` took 41 s and read 4.9 times the checkpoint from the source, without any fault. Raw
  TCP took 22.9 s under the same load. Relays behind a full link were taken for stalled, and clients
  then bypassed their own nodes. A first fix gave 1.006 times at 32 hosts and still 3.3 times at 128.
- `slow_peer` missed 36 to 40% of its reads although the warmed cache was twice the dataset; at 24
  hosts it missed none. The misses were created during the warm-up, in which chunks wait seconds for
  the regional link.

A scaled-down scenario is therefore good for iteration, but no evidence for the full size.
