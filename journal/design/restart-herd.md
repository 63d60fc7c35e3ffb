# Distributing a restart herd

**Problem.** Coalescing protects the source but not the owner. In the simulator, 128 hosts that read
128 MiB straight from the owners took 5.4 times the link floor. Every host must upload as much as it
downloads, so any imbalance is lost time.

Figures are time over the floor. "Simulated" is `simulate_reads herd`. "Real" is `./dev bench` on a
shared machine at a load average of 60 to 150, in single runs.

## Schemes

| 128 hosts, simulated, median of 3 | Ratio |
|---|---|
| Owner only | 5.37 |
| Redirect | 1.59 |
| Radix-2 tree with striped roots | 1.17 |
| Double binary tree | 1.11 |

A radix tree balances only over as many chunks as there are hosts. Two binary trees with disjoint
interiors balance over two chunks and need four connections a host. Fixed trees would make hosts relay
slices that they do not read, so the default redirects first. It then builds trees over the hosts that
turn out to read the same bytes: see [herd-cohorts.md](herd-cohorts.md).

## Changes, each by itself

| Change | Before | After |
|---|---|---|
| Relays hand their redirected children to the tree once the herd is known (simulated, 48 MiB) | 2.67, source 3.4 | 1.34, source 2.0 |
| Progress is forwarded down the tree at once, and hedges wait longer on a busy link (same run, made together) | source 2.0 | source 1.002 |
| Read window of a quarter of memory, not half (simulated, 16 hosts of 64 MiB) | 1.17 | 1.09 |
| CUBIC for BBR, tree (real, 128 hosts, 256 MiB) | 1.19 | 1.14 |
| CUBIC for BBR, 16 hosts a slice (real) | 2.06 | 1.50 |
| Window sized by latency, 8 hosts a slice (real, 32 hosts) | 1.51 | 1.45 |

The simulator has no congestion control and predicted 1.3 to 1.4 for slices. Logs of the real run showed
single chunks taking 10 s on one connection while others between the same hosts ran normally. That
pointed to BBR, the machine's default, and sockets now replace it.

## Choosing a redirect parent

Simulated, 64 hosts and 128 MiB. A child costs C levels of depth.

| Rule | Ratio | Source |
|---|---|---|
| C = 16, ignoring load | 2.06 | 1.12 |
| C = 16, with reported upload backlog | 1.48 | 1.11 |
| The most recent requester, with backlog | 1.48 | 1.07 |
| C = 8, with backlog, keeping the previous parent (chosen) | 1.44 | 1.00 |

## What failed

- **A larger window.** The guess was that 32 or more chunks in flight would hide imbalance. With 16
  hosts, 16 chunks gave 1.09, 32 gave 1.11 and 64 gave 1.14: hosts only drift further apart.
- **One child for the owner instead of two** in small slices: 1.34 against 1.30.
- **A lagging host stops relaying** after six consecutive hits at its parents. It almost never
  triggered, even with hosts of fourfold different speed (1.170 against 1.164), because the parents
  depend on that host through the other tree.
- **Diverting requests from a slow tree edge** to the backup. With 8% of uplinks at a third of the rate
  it gave 2.17 instead of 2.81, but equal hosts went from 1.10 to 1.24: when every link is saturated, some
  edge always looks slow.

## Slow edges

On 54 one-core hosts the trees took 7.3 to 12.9 s, redirects 5.8 and 6.3 s, and raw TCP 4.7 s. Socket
statistics showed single connections at 14 MiB/s, against 25 to 40 for most, with idle CPU at both ends.
Each throttled its subtree. `--path-mib-s` models that with a lognormal limit on each pair of hosts.

The earlier attempt at diverting requests, above, slowed equal hosts. The signal that works is where the
read window collects. Reads need both trees equally, so equal edges hold half of it each, and a slow edge
holds nearly all. A child diverts new requests while more than two thirds of its bytes in flight are ready
at one parent. Requests for which the parent is itself waiting do not count, so the subtree stays put.

| Simulated, one seed | Without | With |
|---|--:|--:|
| 54 hosts, 256 MiB, `--link-mib-s 60 --rate-spread 2 --path-mib-s 32` | 8.28 s | 7.07 s |
| 64 hosts, 128 MiB, 8% of uplinks at a third of the rate | 2.57 | 1.92 |
| 64 equal hosts | 1.15 | 1.14 |

Requests that are already queued stay on the slow edge, so each such edge still adds about a window's
transfer time. Other thresholds were not tried.

## Bypassing the regional node

With a killed and a paused relay, 4 of 20 seeds of a 13-host herd read one chunk twice from the source.
The guess was that failed owners make this unavoidable. Logging every source read showed otherwise: the
regional node had sent the owner to the source because its backlog was 4 MiB, and the owner then paused
with the only copy. That backlog was due to the owners' busy downlinks, not to the regional node. A herd of
the whole cluster now bypasses it only at 10 MiB, and all 20 seeds stayed within 1.02.

## Open

On 257 one-core machines, redirects finished in 7.3 and 7.8 s and the trees in 8.4 and 9.0 s, but
redirects read 1.3 to 1.6 times the checkpoint from the source, so the trees stay the default.

A cold slice of 8 hosts passes through an owner that does not need it, which adds an eighth to the mean
download and a quarter to the mean upload. Letting the first requester read the source would remove
that, but would leave no retained copy.
