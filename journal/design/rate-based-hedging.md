# Hedging at the measured rate

The refund and the suspicion for a late request were later replaced by [nodes that decline](declining-owners.md).

**Problem.** Two rules assumed a link of 50 MiB/s. On a fast link, a paused peer was hedged only after 20 ms for each
MiB in flight. A peer that sent slowly but steadily never counted as stalled, and was hedged after 160 ms for each MiB:
2.5 s for a 16 MiB batch, five times a usual prefetch.

## The estimate

An engine divides the bytes that it receives by the time in which it has unfinished fetches. A sample is at least 20 ms
and 2 MiB, and the estimate is the upper quartile of the last 16. The maximum was rejected without a trial, because a
descheduled thread reads its socket buffers in one burst. An empty initial window was rejected too: a host whose only
upstream is slow would learn that rate from its first sample, and never hedge.

## When a request is late

The test is a simulated host on 200 MiB/s that reads 16 MiB a step, while one owner in 8 sends 0.2, 1 or 4 MiB/s. Each
batch must take under 500 ms. The rule for silence already covers the first two rates, and 4 MiB/s is the hard case.

| Rule | Slowest batch at 4 MiB/s, 3 seeds |
|---|---|
| Four times the transfer time of the bytes received and still in flight | 652, 648 and 655 ms |
| The link has been idle for 200 ms, and for longer than it was busy (chosen) | Under 500 ms in all |

The first rule multiplied the time that the healthy peers had used. Only the idle time says anything about the slow one.

On 2,000 MiB/s links the same test then took up to 803 ms. A whole step was shorter than one sample, so the estimate
stayed near its initial value. A sample now also ends at 8 MiB.

A hedge that overtakes a late request costs no budget, and the node is suspected. A fetch that finds no budget now looks
again every 20 ms, where it used to sleep until its failover: with stripes, a paused peer holds 8 fetches at once, and
the first hedge that wins releases the others.

## Restores

The same rule made a herd with one slow host read 0.3 to 1 MiB twice, because a tree's root gave up on an owner that was
merely busy. Four times the idle time still did so in one seed of two. During a restore the factor is 8, which is near
the former rule's delay.

Not built: a second request to a slow source, sharing suspicion through the metadata service, and a second copy on the
second-ranked host.
