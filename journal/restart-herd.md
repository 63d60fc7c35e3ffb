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
slices that they do not read, so the default redirects first and switches to the trees when an owner sees
more than half of the hosts.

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

## Open

On 257 one-core machines, redirects finished in 7.3 and 7.8 s and the trees in 8.4 and 9.0 s, but
redirects read 1.3 to 1.6 times the checkpoint from the source, so the trees stay the default.

A cold slice of 8 hosts passes through an owner that does not need it, which adds an eighth to the mean
download and a quarter to the mean upload. Letting the first requester read the source would remove
that, but would leave no retained copy.
