# The client's CPU for small reads

## Problem

`read_many` was a Python loop over `start_read` and `wait`, which released the GIL twice a range and looked up the
sizes of whole objects one after another.

## Result

`bench.interfaces.small_reads` gives a loader's CPU µs for an unaligned 16 KiB sample, on all threads, without the
node. Two runs of each build, side by side, at a load average near 100. The builds also differ in the read engine.

| Loop | Before | After |
|---|---|---|
| Cached, `read` | 7.3, 7.8 | 6.2, 8.6 |
| Cached, `read_many` of 32 | 11.2, 10.1 | 6.5, 8.8 |
| Cached, `TokenWindowDataset` | 29.7, 26.7 | 22.4, 26.8 |
| From the node's flash, `read` | 155, 137 | 167, 157 |
| From flash, `read_many` of 32 | 58, 52 | 45, 44 |
| From flash, `TokenWindowDataset` | 46, 49 | 52, 56 |

A batch now runs natively, waits for its newest read first, and loads the pages of whole objects concurrently. A cached
range in a batch costs what a plain `read` does. The dataset did not gain measurably: its conversion to 64-bit tokens
and its copies are a third of its cached profile, and its announcements about a quarter.

## A wrong guess

The hand-over to the I/O thread looked like the main cost of a miss. In a batch it is not: a read causes 0.17 context
switches, and the calling thread has 16% of the samples. The I/O thread's profile is flat, with 29% in the kernel and
about 11% in allocation. One operation for a whole batch would need a public `Version::ReadMany`, and would remove
functions that hold about 3% of the samples, besides their allocations. It was not built.

A single blocking miss costs three times a batched one, probably because its threads sleep and wake for each read.

## Scenarios

CPU ms a read, of all processes, without TLS. Single runs on the same busy machine, so stall is not comparable.

| Scenario | Hosts | Tidepool | `direct` | Ratio (target 2) |
|---|---|---|---|---|
| `unaligned_samples` | 16 | 0.37 | 0.24 | 1.6 |
| `unaligned_samples` | 4 | 0.26 | 0.21 | 1.2 |
| `small_objects` | 4 | 0.44 | 0.33 | 1.3 |
| `small_reads` | 16 | 1.76 | 0.41 | **4.3** |

`small_reads` is cold, and its hosts receive 4.1 times the bytes that they read: two blocks for each sample, over
several hops. That points to the route rather than to the client, but it was not profiled.
