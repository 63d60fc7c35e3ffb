# What a restore does after a timeout

**Problem.** [declining-owners.md](declining-owners.md) and [declared-groups.md](declared-groups.md) left three suspected
regressions against 3cccc37: source bytes of undeclared herds, the time of herds with faults, and the stall of `slow_peer`.
Only the first was reproduced clearly, and it is partly fixed.

**Decision.** A hot fetch that times out while its nodes are silent also asks its next node. If most of the engine's first
contacts were slow, a bulk fetch then reads single blocks for up to a second before it reads the rest of the chunk. The commit is
"Keep a restore that timed out from reading whole chunks".

## Method

Simulated figures are `simulate_reads herd`, seed 1 unless two are given, and state source bytes over the checkpoint. "Paused" is
`--paused 0.05`, and "slow contacts" is `--latency-ms 0.5 --setup-delay-ms 250`. Causes come from a temporary trace of every
attempt. Real runs used `--tls --hosts 48` on a shared 32-core machine with a load average of 15 to 70, alternating with 3cccc37.

## Causes

- **Paused.** The group tracker and an owner were both paused. Two silent hops use up the timeout, which skipped the rest of the
  route, so about 15 hosts each read a chunk that the regional node had. Three chunks caused nearly all of the excess.
- **Slow contacts.** The guess was that hosts gave up on their own first contacts. Most had a connected parent that answered on
  time. The head of their redirect chain was still waiting, so the chain reported no progress, and up to 51 hosts requested one
  chunk from the source. The existing wait for delayed progress ended after 20 ms, because no status was late.

## Options

| 128 hosts, undeclared | Paused, 128 MiB | Slow contacts, 128 MiB | Slow contacts, 32 MiB, two seeds |
|---|--:|--:|--:|
| 3cccc37 | 1.008 | 1.41 | |
| Before | 1.26 | 2.23 | 3.82, 2.81 |
| Wait up to 1.5 s for the fetch's own first contacts | | 1.87 | |
| Ask the next node | 1.027 | 1.99 | |
| Both | | 1.92 | |
| Ask the next node, and wait three times the 90th percentile of first contacts | | | 2.64, 2.13 |
| Ask the next node, and always read single blocks for 1 s | | | 2.05, 1.47 |
| Ask the next node, and read single blocks for eight median first contacts (chosen) | 1.027 | 1.62 | 2.59, 1.63 |

The fixed second reads the least, but fails `IsolatedRelayTest` and `FailoverBoundTest`: behind a parent that cannot reach the
source, a read took 1.95 s. It breaks a guarantee, so it was not kept. The median is used because a few paused nodes raise a high
percentile. `FailoverBoundTest` passes for seeds 1 to 300 with the chosen rule.

| Other simulations | Before | After |
|---|--:|--:|
| 48 hosts, 256 MiB, declared, 8% paused | 13.06 s, 1.062 | 13.02 s, 1.004 |
| 128 hosts, 48 MiB, declared, slow contacts and paused | 3.34 s, 1.000 | 3.34 s, 1.000 |
| 128 hosts, 128 MiB, undeclared, paused | 10.32 s | 10.75 s |
| 128 hosts, 128 MiB, undeclared, slow contacts | 10.80 s | 10.56 s |

## Herds with faults

The real `herd_paused_peers` did not reproduce 26.8 s against 25.4 s. Before this change it took 25.30 s against 25.65 s at
3cccc37. After it, it took 25.16, 25.79 and 25.03 s against 25.65, 25.72 and 25.43 s. The earlier figures came from 8-core machines,
so a cause that needs a shortage of CPU is not excluded.

The run with 1,000 hosts and faults of [declared-groups.md](declared-groups.md) did not fit the available address space with 64 MiB
caches. With `--memory-mib 16`, trees are the faster ones, so the earlier 4.07 s remains unexplained:

| 1,000 hosts, 48 MiB, 16 MiB caches | Before | After |
|---|--:|--:|
| Declared | 2.18 s, 1.021 | 2.20 s, 1.001 |
| Undeclared | 3.42 s, 1.109 | 3.47 s, 1.109 |

## `slow_peer`

The acknowledgements are not the cause. A build that measures no upload stalls as much:

| Build | Stall in three rounds | Two earlier rounds |
|---|---|---|
| Current | 5.62, 5.86, 5.97% | 5.63, 5.43% |
| Without acknowledgements | 5.80, 5.83, 5.76% | |
| 3cccc37 | 5.15, 5.67, 6.14% | 5.13, 5.10% |

In the two earlier rounds, the gap lies in the steps without a pause: their median stall is 17.8 and 17.4 ms against 16.2 and
15.8 ms. Steps during a pause have 44 and 45 ms against 45 and 43 ms. Without faults, three shorter pairs gave 4.9, 3.2 and 4.6%
against 3.5, 4.7 and 3.9%, which is noise. Two simultaneous runs with 100 ms steps both stalled 20.1%, and used 1.85 against
1.74 ms of CPU for each read. The remaining suspect is a small cost on every read; it was not isolated.

## Misses

- Slow contacts still read more than at 3cccc37, which formed trees. In traces of the other options, the rest came from hosts whose
  wait ended early, and from chunks read once by an owner that bypassed the regional node and again by that node.
- Undeclared herds on saturated equal links remain slower than at 3cccc37: 10.75 against 6.30 s when paused, and 10.56 against
  6.39 s with slow contacts. That is the trade-off of removing discovery.
