# The targets of snapshots and saves

*Idle* figures are from [32 idle cores](release-comparison.md). *Busy* ones are from a 32-core Xeon with a load average above 60.

| Measure | Target | Now | Cause of a miss | Attempts that failed |
|---|---|---|---|---|
| `frequent_failures`: lost time | 8% | **Missed.** Idle: 8.03 to 8.09%, and up to 14.8% before the [staging reserve](../design/snapshot-memory.md). Busy, with it: 8.25 to 8.96% | The target allows 10.6 s. The best busy run lost 11.0: 3.9 in blocking saves, 2.7 in the cold start (limit 2.56), 2.1 in restarts (0.96), and 2.3 in repeated and interrupted steps. The 16 hosts copy through one machine's memory, so the last takes 32 ms and the median 14 | 1, 2 and 4 copy threads stall equally. Eight checksum workers stall more |
| Every version published, no later than in 1f1213b | 11.0 s | **Missed** by 0.1 to 0.2 s. Idle medians: 11.1, and 11.3 to 11.7 before the early fill. Busy: 11.1 to 11.2 | The source needs 10.24 s. The first upload starts 0.2 to 0.3 s late, beside the snapshot's copies. A publish without snapshots now takes 11.1 too | See below |
| Repeated steps for each failure | 2.5 | Met: 0.7 idle, 1.0 to 1.3 busy | | |
| First step after a restart | 0.54 s | **Missed.** Idle: 0.61 to 0.79. Busy: 0.62 to 1.12 | The scenario spreads the starts over 0.1 s, so the last host has joined after 0.12. The median host has restored after 0.51 to 0.55. The last one's open ends 0.12 to 0.16 later, since a spare's first pin needs three source requests in a row. One vote took 0.47 s, which [an unreported vote](#a-vote-that-waits-for-the-next-poll) reproduces | An early fetch by the spare cannot help, because its node starts with its ranks. The pin's requests were left: each protects it |
| Blocked time ÷ one copy | 1.2 | Met on the CPU: 0.8 idle, and 0.3 to 0.7 busy. The manager copies on up to eight threads, and the bound on one | | |
| Steps beside a save | 1% slower | **Missed.** [Idle medians](release-comparison.md#saves), while it runs: 0 to 14% for a snapshot, 1 to 13% for a publish | Not isolated. Waits for the GIL are below 0.2% | Two busy runs, whose control alone varied from -4 to +14% |
| Metadata at 32,768 and 131,072 ranks | 2 s; 2 s and 200 MiB | Met with [simulated collectives](../design/checkpoint-manager.md#the-index): 0.11 s; 0.18 s and 14 MiB | | |
| The manager's durable save ÷ `FileSystemWriter` | 0.5 | **Missed.** Idle: 0.62 for 2 GiB, and 0.95 for the first saves of 291 tensors. Busy: 0.60 for 1 GiB. `CheckpointWriter`: 0.47 to 0.56 | Of 0.61 s in a fast save, staging takes 0.04, the snapshot's checksums and the draft 0.04, the upload 0.46 and the commit 0.07. The upload waits for its verified reads half of the time, and otherwise for buffers or the sequential hash | 256 MiB of upload buffers in place of 128, before the change below: 0.69 to 0.75 s against 0.70 to 0.75 |
| CPU of a publish ÷ that of 1f1213b | 0.5 | **Missed:** 0.66, busy. Idle: 3.2 to 3.3 s/GiB, against 4.0 to 4.3 on another machine | The [least costs of its passes](../design/upload-passes.md#the-passes) add up to 0.49. The file system and one TLS hop are 90% | Kernel TLS is absent from this kernel |

**The targets are not all met, and the slowdown of steps beside a save has no isolated cause.** No GPU was available, so the CUDA tests have never run.

The three busy runs of `frequent_failures` (seeds 7102, 9203 and 7102) have the scenario's faults and model, but 256 MiB of tokens in reads of 256 KiB, and no flash.
They lost 8.25, 8.88 and 8.96%, repeated 3, 4 and 4 steps, and skipped 3, 2 and 2 snapshots. The pause of a node costs two.

## The phases of a durable save

Temporary log lines in the nodes, in seconds after the first rank's save. Busy, 1 GiB at 100 MiB/s, one run before and two after.

| Phase | Fill after the upload | Fill beside it |
|---|--:|--:|
| The last blob is stored | 10.43 | 10.57, 10.58 |
| The last writer has finished | 10.86 | 10.66, 10.61 |
| The version is committed | 11.62 | 11.46, 11.39 |

- All uploads share the source, so most end together, and their cache fills then waited behind the copies of a later snapshot. A node now fills beside the upload. **That gains 0.2 s, and costs the durable step's own
  snapshot 0.15 to 0.4 s,** in which a failure repeats two more steps. Omitting the fill would send every reader of the version to the source.
- These commits took 0.75 to 0.8 s, and one without snapshots 0.42. Each was probably its metadata node's first, which also lists the dataset's records. That share was not measured alone.

## A node's upload

The node read a window of 16 MiB as four sequences of four chunks, and each chunk waited for a worker and for the event loop. It now reads all 16 at once.
In ten alternations on a busy machine, the median durable save of 1 GiB fell from 0.97 to 0.84 s, and each pair was faster. `FileSystemWriter` took 1.40 s.
Verifying inside the hashing pass would save one more pass over the bytes, and was not built.

## The CPU time of snapshots

The job uses 2.4 times the CPU time of the release, because it replicates 118 GiB. In a shortened scenario, 24 snapshots of 1 GiB raised the nodes' time from 7.4 to 60.4 s and the ranks' from 5.4 to 9.5: 2.4 s/GiB.
A profile of the nodes has 38% in the kernel, 24% in libcrypto and libssl, 19% in `memmove`, 7% in checksums and 7% in Tidepool's own code. That is the cost of a TLS hop. Its page allocations are those of the sockets,
so the reuse of buffers works. The idle runs' difference is 3.7 s/GiB; they also read 10 GiB more from the source, since the harness takes snapshot memory from the cache.

## A vote that waits for the next poll

A node reports votes at once only when all its attached ranks have voted. A rank whose own node is still starting, like a spare's, attaches to another node, and moves back at a check every 0.5 s.
Its detachment is no urgent change. If the other node's own ranks have voted meanwhile, their votes wait for its next poll, up to 1 s.

Two hosts with one rank each, on a busy machine. Rank 0 votes first, and rank 1 at a random time between 0.52 and 0.9 s after the join. Each row has 12 attempts.

| Rank 1's node | From the last vote until both return |
|---|--:|
| Runs throughout | 3 to 9 ms |
| Starts after the join | 105 to 420 ms, always until 1.0 s after the join |
| The same, with an urgent detachment in `SnapshotAgent::HandleAttach` | 3 to 7 ms |

Another series had the delay in 15 of 20 attempts, with up to 492 ms, and a first one in none of 12. Neither recorded whether the rank had attached elsewhere. The benchmark's one slow vote had no such record either,
so this cause fits it but is not proven for it. The urgent detachment was only an experiment, because its cost is unmeasured when all ranks of a large job exit.
The delay remains, and `SnapshotVoteTest` reproduces it in virtual time as an expected failure.

## A rank that stalls while it fetches a buffer

A node passes a staging buffer's descriptor over a separate socket, which it closes after 10 s. A preloaded library stopped a rank within that socket's handshake, in a cluster of three hosts with TLS.

| Paused process | Plain save | Durable save |
|---|---|---|
| The rank, for 8 s | Complete | Not run |
| The rank, for 12 s | Skipped, with `Broken pipe` as the reason | Published by the rank, and read back |
| Its node instead, for 12 s | Skipped after 5 s | Published by the rank after 7 s, and read back |

A rank that is stopped before its first message gets `Connection reset by peer` instead. No call raised an error, the next two snapshots completed, and the last one restored exactly. No promise is broken.
