# Clients time out before their node

- **Found by:** a model-run scan of simulated herds, for [isolated relays](isolated-relays-delay-restore.md).
- **Symptom:** 6 of 12 hosts of an undeclared herd lost the source. With 8 concurrent reads of 1 MiB on each host, the source sent the checkpoint 3.0 to 4.6 times
  on 24 seeds. With 4 or 16, it sent it about 1.5 times. Every read met the failover bound.
- **Cause:** Each engine decides from its own backlog whether a fetch is a bulk transfer, which has a longer timeout. A client's 8 MiB are below the threshold of 12 MiB, and its node's are above it,
  because it also relays. The client then times out after 691 ms, and the first node after 740 ms, so every client reads the chunks of isolated owners itself.
- **Fix:** A small transfer that has seen no progress for 300 ms sends a notice to its upstreams, which forward it. Each then has the timeout of a small transfer,
  counted from the waiter's start, until it sees progress. No timeout becomes longer. A node of 1f1213b parses the notice as a deadline that is due, and keeps its timeout.
- **Cost:** One message for each hop of a stalled small fetch. A bulk node with such a waiter times out 28% earlier, as a node with a small backlog does, so a delay
  just below the client's timeout can cost a copy. A restore whose clients are bulk transfers too keeps its timeouts. The rule was not measured on separate machines.
- **Test:** `IsolatedHalfTest.UndeclaredHerdReadsTheSourceLessThanTwice`, and seed 748 of `FailoverBoundTest`.

## Attempts

The herd above, on 6 seeds for the first three rows and 12 for the others, and the random faults of `FailoverBoundTest`, whose limit is 1.1 s.

| Rule | Source bytes ÷ checkpoint | Herd's slowest read | Seeds above the limit | Slowest read |
|---|--:|--:|--:|--:|
| Unchanged | 3.03 to 4.05 | 0.86 s | 0 of about 800 | 0.99 s |
| A waiter inherits its upstream's bulk timeout | 1.42 to 1.57 | 0.88 s | **14 of 143** | 1.54 s |
| The same, but progress does not restart it | 1.42 to 1.57 | 0.88 s | **1 of 144** | 1.22 s |
| Upstreams inherit the waiter's timeout | 1.41 to 1.67 | 0.65 s | **2 of 823** | 1.34 s |
| **The same, until they see progress** | 1.41 to 1.67 | 0.65 s | 0 of 1,311 | 0.97 s |

Longer timeouts use up the margin of the bound. Limiting those two rules to restores left 12 and 1 seeds above it.

The fourth rule passed the existing unit and read tests. After progress, however, a small transfer times out at the next gap of 250 ms, whatever its distance from the source.
With seed 748, all hops then probed at once and cancelled each other's source reads, which gave one block for each gap.

A class in the request was rejected on paper: the first 11 fetches of a large restore start as small transfers, and most [false timeouts](../design/fallback-under-cpu-shortage.md) occur at the start.

I expected more false timeouts on hosts that are short of CPU. With that entry's command for 48 starved hosts and 32 MiB, three seeds read 1.01, 1.16 and 1.01 copies, against 1.45, 1.30 and 1.17 before.
