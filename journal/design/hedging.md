# Hedging on lost progress

**Problem.** One paused peer stalls every barrier that touches it, and a hedge that cannot tell a
paused peer from a busy one multiplies the load on the source.

## Modes

`simulate_reads pause`: 128 hosts, 128 KiB reads, one node paused twice for 2 s; median of 3 seeds.

| Mode | p99.9 | Worst read | Hedged bytes |
|---|---|---|---|
| None (failover only) | 311 ms | 323 ms | 0 |
| Timer at p95 | 25 ms | 170 ms | 17% |
| Progress | 46 ms | 63 ms | 0.8% |

The timer has the better p99.9 because it fires after a few milliseconds, but it spends the starting
reserve on healthy requests, and its worst read, which is what a barrier waits for, is worse.

## False alarms

Most of the work was keeping healthy peers from looking stalled.

| Symptom | Cause | Change |
|---|---|---|
| A 13-host herd read up to 1.17 times its size from the source | Hosts with a full downlink blamed their peers | The hedge delay grows with the bytes in flight |
| 40% of a warmed dataset was not cached (128 hosts) | The regional node loaded every request at once and sent each slowly, so requesters skipped the owners | A window on the bytes loaded for peers: 1% from the source |
| The same, 9.5% on 257 machines and 3% on one | Shorter timeouts, meant for small reads, applied to nodes with small windows; owners dropped abandoned fetches | The threshold follows the window, and owners finish what they retain: 0% on one machine |
| Thousands of timeouts in a CPU-starved herd | Every descendant of a stalled relay timed out with it | Descendants defer to the ancestor, and the source read is cancelled when the caches resume. Not measured alone: the starvation was fixed at the same time |

## Missed alarms

The history checker found reads of up to 1.8 s. The wrong guess was that any evidence of progress may
restart the timeout. A node that ran for 60 ms between pauses restarted it each time, and a node with one
live source connection vouched for its dead ones. Now only continuous progress counts after a gap, and
only the request's own connection counts. With the first change the slowest read of the same seed fell from 1.19 s
to 0.86 s.

With 12 hosts the checker found a third way: a flapping host node renewed the deferral to a tree
ancestor. Small transfers now ignore that deferral. Their shorter timeout had also begun to apply at the
end of a restore, as the window drained, and a simulated redirect herd read 1.16 to 1.35 times its size
from the source. A fetch now stays a bulk transfer once it is one, which restored 1.00.

## Three hedges that came late

Scenarios that the policy had not been tuned to showed reads that waited for the 300 to 500 ms failover
although hedging was on. These are single runs with real processes, on a busy machine.

| Scenario | Cause | Change | Worst step |
|---|---|---|---|
| `slow_peer_shards` | The hedge time was computed once, when 8 MiB or more were in flight. On a fast link those arrive within milliseconds, but the fetch slept on | The fetches of an engine look again every 20 ms, on one shared wake-up | 422 to 134 ms, with the next change. A simulated 32 MiB read went from 485 ms to under 200 ms |
| `slow_peer` with a pause every 0.7 s | Each lost attempt was a latency sample, so one paused node tripled its own next hedge delay | A node has at most one such sample | Not measured alone |
| `degraded_peers`, one host cut off from all peers | The host spent its budget in two steps, and 23 different nodes each added a sample | If the node stays silent for 300 ms, the hedge is refunded and the sample removed: a failover would have sent the same bytes | 480 to 86 ms during the partition |

A fourth appeared once first contacts had their own latency samples: a host that had met no peer twice used the
default of 100 ms. It now uses its first-contact latency, and the worst simulated reads of three seeds fell from
115, 114 and 110 ms to 58, 61 and 83.

## The multiple of p90

40 one-core machines, four 128 KiB reads a step, one run each. The columns are median step stalls.

| Delay | Healthy steps | Steps during a pause | Hedged bytes |
|---|--:|--:|--:|
| 3 times p90, at least 20 ms (two runs) | 24, 28 ms | 51, 51 ms | 0.5%, 0.8% |
| 2 times, at least 10 ms | 26 ms | 55 ms | 1.1% |
| 1.5 times, at least 10 ms | 24 ms | 43 ms | 2.2% |
| nginx with a 25 ms timeout | 24 ms | 43 ms | |
| Raw TCP | 16 ms | | |

1.5 exceeds the 2% target for hedged bytes, and the difference between 2 and 3 is within this
network's noise. On one machine with 40 hosts and frequent pauses, 2 times with a 5 ms minimum cut the p99
from 67 to 35 ms for 0.9% hedged bytes against 0.6%, so peers use 2.

A tenth of nginx's p99.9 is out of reach in `slow_peer` for any hedge delay. About 0.3% of the reads
belong to the paused node, the regional tier holds a sixth of the dataset, and the rest of them must
wait for the source, whose median is 10 ms.

Not built: telling the whole fleet about a paused node. With a 2 s barrier, a 2 s pause touches one
step, and all of that step's reads are under way before any host could report it.

Also not built: hedging past an owner whose downlink is slow. Its misses make continuous progress, as under a
saturated source, and held reads for 1 to 2.4 s at 16 Mbit/s. Within one job a hedge would gain little, because
that host's own reads use the same link and hold the barrier anyway.
