# Repeating a late source request

## Problem

A step waits for the slowest of its hundreds of source requests. With a median latency of 140 ms and a p99 of 600, reads had a p99 of 1 s, since metadata precedes data, and a job that read
1 s ahead stalled in about one step of ten. Nodes hedged past each other, but never past the source's own latency.

## Design

A request is repeated when its first byte is later than the estimated p95, and the attempt that answers first is kept. The other is cancelled before it writes a byte. By arithmetic, cancelling the
first attempt at that time would leave a longer tail: 570 instead of 420 ms for the slowest of 690 requests with a median of 76 ms.

A saturated source must get no hedge. A queue answers by arrival or by deadline, so a request is hedged only after one with a later start and a later deadline has been answered.

The first version compared the request's current deadline, and hedged at once. On `cold_first_step` with 5 hosts, whose source limits requests, it took 27.2 s against 26.7 in one pair. From the code, a load
that had been raised to a demand read looked overtaken, as did a request that had only just left the queue. It now compares the first deadline and waits a further 100 ms: 26.7 and 26.8 s, against 26.8 and 26.6.

## Result

These are single runs on a busy machine, of the [distant source](announcements-cost-no-hits.md#a-distant-source).

| Stall, % | Without hedges | With |
|---|--:|--:|
| Announced | 3.1, 6.0 | 1.6, 2.5 |
| Not announced, other seeds without hedges | 5.1, 5.7 | 4.8, 2.6 |
| Source requests, announced | 5,655, 5,659 | 5,784, 5,741 |

A thread needs eight answers before it hedges, so the first step gains nothing. It was not measured against an S3 store, where a cancelled request costs its connection.
