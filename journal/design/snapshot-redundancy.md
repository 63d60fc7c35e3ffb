# Full copies or erasure coding for snapshots

## Problem

A host holds three generations of two copies, which is 6.6 GB for a state of 1.1 GB a host. A code could hold less.

## Options

The origin's staging buffer is always a full copy, because the rank needs it to continue, and most restores read it. A code can only
replace the other copies. Only the coding kernels were built (`erasure_coding`, ISA-L, members of 64 MiB, one core of a busy Xeon).
The other columns are calculated, in units of a host's state.

| Option | Losses survived | Memory | Sent in a save | Read to restore a lost host | Encode, GiB/s | Reconstruct, GiB/s |
|---|--:|--:|--:|--:|--:|--:|
| **Two copies** | 1 | 2 | 1 | 1 | None | None; a copy runs at 5.1 to 5.7 |
| Parity across hosts, 4+1 | 1 | 1.25 | 1 | 4 | 9.3 | 2.3 |
| The same, 8+1 | 1 | 1.13 | 1 | 8 | 8.8 | 1.1 |
| Three copies | 2 | 3 | 2 | 1 | None | None |
| Parity across hosts, 4+2 | 2 | 1.5 | 2 | 4 | 6.7 | 2.3 |
| The same, 8+2 | 2 | 1.25 | 2 | 8 | 8.4 | 1.1 |
| One part as 4+1 fragments on other hosts | 2 | 2.25 | 1.25 | 1 | 9.3 | 2.3 for a lost fragment |

## Decision

Full copies stay. I had expected the coding's CPU time to decide, but it is about 0.1 s/GiB beside 0.8 for the transfer. The restore decides:

- A restart always follows the loss of a host, so the degraded read is the usual one. With 4+1, the lost host's bytes cost four times their size.
  In `frequent_failures`, two hosts read that part, so they would fetch 320 MiB in place of 128, and the restart would take 0.8 s in place of 0.32.
  Reconstruction at a third host moves that traffic, but adds a serial hop.
- Parity across hosts waits for the slowest of its group, is as large as its largest member, and needs a group in distinct racks.
- The saving is 2.5 GB a host, on hosts with a terabyte of memory.

A code pays if a host's own state is a large share of its memory, as in a job of a few hosts without replicas. For two losses,
fragments of one part are the better next step: they need no group, and no more restore traffic. Neither was built into the nodes, so no
figure here is from a running job.
