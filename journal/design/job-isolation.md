# A saturating scan beside another job

## Problem

In `shared_cache`, a scan that saturates the source slowed a job with a cached working set by 24%. The target
is 10%. The suspects were the cache share, the source's queue, the node's queues and the links.

## Isolation

Single runs of 45 steps on 16 hosts, at a load average of 50 to 70. A step computes for 200 ms.

| Variant | Median step stall, ms | The job's source bytes |
|---|--:|--:|
| Without the scan | 34 | 0 |
| With the scan | 66 | 0 |
| With the scan, and links 20 times as fast | 22 | 1 MiB |
| With the scan, four times the memory and no flash | 58 | 1 MiB |

The job misses nothing, so neither the cache share nor the source matters, and fast links remove the slowdown,
so the node's queues do not. The scan uses only a quarter of each link, which is why I had not suspected them.
But a host sends 4 to 16 chunk requests together, the source answers them one after another at 200 MiB/s, and
the link carries 100. Some host is always receiving such a burst, and every barrier waits for that host. The
queue is in the switch port, where no priority of ours applies.

## Options

Median step stall in ms. The load average was 70 to 120, so compare only within a row.

| Change | Without | With | Kept |
|---|---|---|---|
| The reader's node paces the scan at twice its mean rate | 66 | 55 | Yes |
| The same at 1.25 times its mean rate | 66 | 62, and the scan takes 6% longer | No |
| Owners also pace their source requests | 55 | 61 | No |
| The source server throttles in units of 256 KiB instead of 1 MiB | 55 | 49, and the scan takes 85% longer | No |
| With pacing, owners defer slow replies after another job's request | 70, 69 | 59, 54 | Yes |
| Pacing, when owners defer | 67, 61 | 59, 54 | Yes |

In the simulator, whose links are shared fairly between connections, pacing alone took the mean stall from 54
and 55 ms to 47 and 50, against 31 without the scan.

Smaller units at the source probably fail because it cannot send heartbeats inside a response body. They would
also not help with S3.

The first three rows used a pacer that derived the job's rate from its pending bytes and paced every slow job.
After one slow step, the other job then had reads of 550 to 700 ms. The pacer now uses the job's window, and
counts only time spent waiting for the source, so it never paces a herd's relayed chunks.

## What remains

Each owner still receives its chunks from the source in bursts of 1 MiB, 10 ms of its link. The scan also
displaces the idle copies of the other job's hottest ranges: its local hits fall from 22% to 6%, which costs
at most the 8 ms in the last row of the first table. Protecting those copies would take memory from retention
in every skewed workload, and was not built.
