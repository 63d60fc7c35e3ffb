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
