# The first step's reads go first in the client too

## Problem

On 32 idle cores at a0454379, the first step of `sample_reads` took 2.07 s, and 0.78 s in a job of one step. Deadlines order transfers, but each of the 9,000 reads that a host issues at once was
first resolved, requested its manifest page and checksums, and joined the read window.

## Design

For 3 s after a version's first fetch, a client runs 128 reads at a time, in their order and across its versions. If fewer than 128 finish in 50 ms, it admits the difference, because reads that
wait for I/O use no CPU.

Two designs were rejected on paper. A window that grows with each completion admits the whole second step while the first runs. A permanent queue would limit a client to 2,560 reads a second from a distant source.

## Result

Four hosts with 3,000 reads a step ran on four cores, with priority over a busy machine's other work. The builds alternated, and the later one has other changes too.

| First step, s | Three steps issued | One step | Ratio of the medians |
|---|---|---|--:|
| a0454379 | 1.18, 1.17, 1.21 | 0.72, 0.94, 0.57 | 1.6 |
| After | 0.83, 0.67, 0.66 | 0.67, 0.61, 0.53 | 1.1 |

The queue alone gave 0.60 and 0.88 s, against 1.17 and 1.23. A single step is limited by the CPU time of each read.

It does nothing for fewer than 128 reads. On the [distant source](announcements-cost-no-hits.md#a-distant-source), the first step took 1.45, 1.44 and 1.16 s, against 1.02, 1.27 and 1.27 for one step and
1.23, 1.21 and 1.19 before. The slowest request of the step decides those; the median host took 0.94 to 0.98 s, against 0.91 to 1.15 for one step.
