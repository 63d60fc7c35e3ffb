# Staging memory that copies cannot take

## Problem

With seed 7102, `frequent_failures` [lost 14.8%](../measurements/snapshots-and-batches.md), and with two other seeds 8.2 and 8.3%. One restart resumed 20 steps too early.

A shortened scenario with the hosts of that attempt reproduced it: there were nine skipped saves, and nine snapshots were missing. I had suspected too little memory, but the cluster had enough: 6,656 MiB for
three generations of two copies, which are 6,144. The order of the allocations was wrong. A rank needs its third staging buffer only during its first upload, and by then its node holds two generations of copies.
Two buffers of 98 MiB leave room for the third only if those copies are below 60 MiB a generation, and their mean is 64. Copies are freed only when a newer snapshot completes, so nothing changed until the upload ended.

## Options

| Option | Result |
|---|---|
| More memory in the harness, or a rule in the manual | Rejected. Every host would need the memory of the largest part, and the harness takes it from the cache |
| Allocate three buffers at once, or never let copies use their memory | Not built. With memory for two generations, which works today, no second snapshot would complete |
| Move copies away when a staging buffer does not fit | Not built. The save would wait for a repair, and the metadata service would have to order it |
| **A reserve that copies use last** | Chosen. A node refuses a copy that would leave less than three times its ranks' buffers. The origin asks that node again after all others, and it then accepts |

| Shortened scenario, seed 7102, busy machine, one run each | Before | After |
|---|--:|--:|
| Complete snapshots, of 27 | 18 | 27 |
| Median time until a snapshot is complete, s | 0.371 | 0.387 |

Two simulated tests cover the reserve and its last use, and each fails without its half of the rule.

## Costs

- Hosts with small parts receive more copies. In a cluster with memory for only two generations, a piece can cost up to 32 refused requests first.
- The hedge of a slow transfer can use a reserve, and so can a copy that arrives before a rank's first buffer. That can still cost the snapshots during one upload.
  In the simulated test of the reserve, a pause of all three hosts without ranks for 0.6 s, during the durable save, left two complete snapshots of six. Without hedges all six completed, as they did
  with one paused host, or with the pause in the next save. The early copy is known only from the code.
