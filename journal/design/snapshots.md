# Snapshots in the nodes' memory

## Problem

A restart repeats every step since the last durable checkpoint. In `frequent_failures`, 1f1213b repeats 28 steps for each failure and
loses 30% of its time, although it stalls for only 4.5%. A durable checkpoint takes 10 s there, so saving more often does not help.
[snapshot-control](snapshot-control.md) covers the metadata service. This entry covers ranks and nodes.

## Decisions

"Reasoned" means that only the chosen option was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Manifest | One for each rank, in the ordinary format. A reader names the rank, and gets an ordinary `Version` | One merged manifest: a commit of 32,768 writers takes 3.3 s, which every snapshot would pay (reasoned) |
| Identity | (attempt, step) | A count of saves: ranks that disagree once would pair different steps for ever. With steps, a rank's next save abandons the step that it omitted |
| Who checksums | The node, after `Submit` | The rank, while it copies: PyTorch and CUDA copy into the buffer themselves, and a second pass would block training |
| Passing memory | The node creates a memfd, and passes it through a socket that accepts one connection | Descriptors in RPC frames: a transport change for one use. Staging in the arena: it is sealed against other writers |
| Accounting | `snapshot_memory`, besides the cache | Borrowing the cache's pages: the arena's write seal also forbids punching holes, so it cannot give memory back. This is the weakest choice; see below |
| A slow snapshot | Skip the next, and report the skip only once the pending one is resolved | Waiting blocks training during a node's pause. Superseding completes nothing once replication takes longer than the interval (reasoned) |
| Placement | Up to 8 pieces, on the origin's next 8 hosts of a ring, in other racks. With 8 ranks on a host, each part has one of them | One partner would upload twice its share in a restore: 0.64 s in the scenario, against a bound of 0.32. Hashing each piece loses a snapshot to almost any two failures. Rendezvous hashing of 8 partners loads hosts unevenly by 35% (calculated) |
| Transfer | The receiver pulls, with the call that restores use | A push needs a second data path. Repair is now the same call |
| Redundancy | Full copies | [Erasure coding](snapshot-redundancy.md) multiplies the traffic of a restore |
| Finding a live holder | Probe all, send reads only to those that answered, two at a time each | The member list knows of a loss after up to 19 s |
| Reads | Direct from holders. Through the read engine only with `is_shared` | Always through the engine: the owner is a third host, which doubles the traffic of bytes that one host reads |
| Upload | The node is an ordinary writer that reads the part like a restore | Uploading staging memory in place saves two copies, but would publish damaged memory unverified, and a lost host's part needs the reader anyway |

## Each change's gain

One rank with 1 GiB, three hosts on loopback, on a busy machine. Single runs, so only the ratios count.

| Change | Before | After |
|---|---|---|
| Huge pages for staging and replicas: blocked time ÷ one NumPy copy, saves 2 to 6 | 1.8 to 2.4 (1.0 once) | 0.9 to 1.1 |
| The same: CPU of the origin for a snapshot, s | 0.42 to 0.55 | 0.21 to 0.36 |
| Mapping a host's own part in a restore, s | 0.51 to 0.55 | 0.04 to 0.06 |
| `Reserve`: the stall of an attempt's first save in the scenario, ms | 200 to 250 | 60 to 85, like any save (on the idle machine) |
| Streaming stores: 16 threads that each copy 64 MiB at once, ms (one alone: 5.1 and 4.5) | 36 | 21 |

## frequent_failures

`./dev bench bench/scenarios/frequent_failures.toml --override seed=N` on 32 idle cores (AMD EPYC), before the streaming stores and
the upload threads. The baseline was not run again.

| Seed | Lost time | Repeated steps, 3 failures | First step after each restart, s | Sum of stalls, s | Publish, median s |
|---|--:|--:|---|--:|--:|
| 31 | 10.7% | 3 | 0.68, 0.62, 0.55 | 7.2 | 11.1 |
| 131 | 10.8% | 3 | 0.67, 0.72, 0.69 | 7.3 | 11.1 |
| 231 | 10.9% | 3 | 0.57, 0.64, 0.74 | 7.1 | 11.2 |

Each run wrote 7,300 MiB to the source, which is all seven versions, and had no failed or wrong read. The targets are 8%, 2.5 steps a failure and 0.54 s.

- **Half of the lost time is the ranks' copy.** The 16 hosts share one machine's memory bandwidth, so the median copy takes 33 ms and the slowest 60,
  where one host alone takes 5. That repeats 119 times. I had expected the network or the vote to dominate.
- **The first step waits for one host's pin** (only half of the cause; see [snapshot-scale](snapshot-scale.md)). The median host has its slice after 0.46 to 0.50 s, and the vote adds 10 ms. In eight of nine restarts, one host's open of the *token*
  dataset ended after 160 to 310 ms, against 90. It is probably the spare, whose first open writes the roster to the source.

The same at 069b5bc9, with the streaming stores, the upload threads and other changes to reads. The machine's CPUs waited 261, 89 and 33 s
for their host, so the first run is the least reliable.

| Seed | Lost time | Repeated steps | Cold start, s | First step after each restart, s | Sum of stalls, s | Median copy, ms |
|---|--:|--:|--:|---|--:|--:|
| 31 | 10.6% | 1 | 3.84 | 1.00, 1.00, 0.72 | 6.3 | 25 |
| 131 | 10.4% | 3 | 3.81 | 0.85, 0.68, 0.62 | 5.7 | 23 |
| 231 | 8.3% | 1 | 3.04 | 0.75, 0.64, 0.56 | 4.8 | 22 |

The stalls fell by 0.9 to 2.3 s. The cold start, which reads no snapshot, was 0.8 s longer in two runs, for no isolated cause.
Runs skip 3 to 5 of about 118 snapshots, mostly the second after a restart. The first one probably waits 1 s for the lost host, which is
still on the ring. [snapshot-scale](snapshot-scale.md) continues from here.

## Failures that testing found

These were faults of `Close`, which a model-run check on real clusters found. The simulation's ranks never close.

- It cancelled the handover of a durable save once another rank had skipped the snapshot: it asked only whether the save could still become a snapshot.
- It returned once the node had the part, although a node with read-only credentials would hand the upload back a moment later. It now waits until the node has stored a blob of that very draft. One flag for the node, the first fix, failed with permissions for each dataset.
- Without a node, it ended the rank's session before a skip was reported, so the other ranks waited for that snapshot for ever.

## Not done

- Snapshots cannot borrow the cache's memory, so the scenario's cache is 96 MiB throughout.
- A durable save is slower than `CheckpointWriter`: the node copies each byte twice before the upload, beside its replication.
