# A batch path for small hits

## Problem

A cached 8 KiB read of `sample_reads` cost 155 to 185 CPU µs with TLS, and the target was 50. Its bytes cost 14. Each read created a `Subscription`, a `ChunkTransfer`,
an `UpstreamFetch` with a timer, and a call, in the client and again in its node, and the first two in the owner. That is 12 to 20 KiB, and a step has 3,000 reads, so none of it
stayed in the processor's cache. No function had over 1%, and neither mimalloc (165 µs against 155) nor glibc without fast bins (157) helped. The state itself had to go.

## Design

[The manual](../../docs/read-path.md#small-hits) has the rules. A batch serves only what needs no decision, and everything else repeats the read in the unchanged engine.

| Question | Choice | Rejected |
|---|---|---|
| How does a record name its chunk? | With all 64 checksums, so every node computes the key itself. That is 3% more bytes and 0.4% of the CPU time | The key and the read's checksums: an owner could not tell corrupt flash from a wrong request, and eviction needs the whole chunk |
| When is a batch sent? | At once if it is half as large as those in progress. The size then follows the rate of reads | A timer, which delays a single read |
| How does the node reply? | Once, when all owners have answered or timed out. The client copies from shared memory | Once for each owner, which wakes the client 15 times |
| Who times out an owner? | The node. It sends a status every 10 ms, so the client can tell it from a paused node | Only the client: a paused owner would end all of its batches |
| What does a late batch prove? | Nothing. The owner gets single requests for 0.1 to 8 s, and the engine judges it | Suspecting it, which would send a cluster that is short of CPU to the source |
| Hot blocks | An owner serves a block 16 times in 250 ms, counted in a direct-mapped table | The redirector's record of names for each request |
| Misses | One more exchange with the owner. Below 25% of hits, a client batches one read in 16 | Loading within the batch, which needs statuses, queues and bypasses: the engine |

## Result

CPU µs for a read, of nodes and clients, with TLS. The runs alternated on a machine at a load average of 50 to 140, so compare ratios. Each is one pair unless it gives a range.

| Job | Before | After | Ratio |
|---|--:|--:|--:|
| `sample_reads` on 8 hosts with a quarter of the data | 153, 169 | 56 to 60 | 0.35 |
| On 16 hosts with 3.5 GiB, where 65% instead of 56% of the reads go to peers | 209 | 69 | 0.33 |
| Most hits on flash, 8 hosts | 248 | 89 | 0.36 |
| Announced 6 steps ahead and not read ahead, 8 hosts | 174, 191 | 107 | 0.59 |
| 16 KiB, 16 reads a step on 16 hosts: one for each owner, as at 4,096 hosts | 310 | 224 | 0.72 |

On 8 hosts at a raised priority, the first step took 0.23 and 0.25 s, and 0.20 and 0.19 s in a job of one step: 1.15 and 1.3 times. On 16 hosts it fell from 1.09 to 0.69 s.

With a node paused three times for 1 s, the p99.9 of 8 KiB reads was 75 and 72 ms, against 71 and 72. The slowest read under random pauses and kills of all nodes took 789 ms on 240 simulated seeds.
Cold `small_reads` and `small_misses` read the same bytes from the source as before, and `small_objects` cost 0.72 times the CPU time.

| Change, in order | Unannounced | Announced | Announced: bytes from the source |
|---|--:|--:|--:|
| Batches of FlatBuffers tables | 57, 60 | 147 | 15% |
| Fixed-size records; a prefetch without buffer space counts as no miss | 56 | 125 | 13% |
| A small prefetch pins only its blocks | | 107, 118 | 0.3% |
| No logarithm for equal weights; hashed keys in the prefetch queue | | 107 | |
| No metadata lookahead or announcement for what is cached; flat tables. On 4 hosts | | 79, 82 against 86, 87 | |

## Wrong guesses

- **A fetch should inherit its batch's whole wait.** It then hedged at once, and left a slow owner before that owner could measure its uplink. The owner never declined,
  and reads took 370 to 430 ms where a test allows 300. A fetch from a peer now inherits the wait only for its timeout. The first reads that meet a paused owner therefore take one more hedge delay, 10 ms or more.
- **An owner that is slow to one host should refuse all batches.** A host with a slow uplink acknowledges late, so every owner was slow to it, and half of the cluster's reads left the batch path.
- **Announced reads missed because the job was late.** The cause was older than batches: a prefetch pinned its whole chunk. With 12,000 prefetches on 2,048 chunks every chunk always had one,
  so blocks that had been read could not be evicted, and retained ones were.

## What stands in the way

| Share of 60 µs | |
|---|--:|
| Copies in user space: the owner's memory, libssl, the node's memory, the caller's buffer | 15% |
| Kernel | 18% |
| AES-GCM, libssl and CRC | 11% |
| `malloc` and `free` | 13% |
| The client's own code: one operation and seven coroutine frames for each read | 15% |
| The node's own code: pins, eviction counts, placement | 16% |

The profile is flat. Two designs would go further, and neither is built.

- **Exact bytes.** An 8 KiB sample moves 20 to 24 KiB. An owner could send only the range, with the CRCs of the block's bytes before and after it. Combined, they must give the manifest's
  checksum. The node could not cache such a reply, so a second read of a block would fetch it whole. The estimate is 12%.
- **An operation for a whole `read_many`**, which would remove about half of the client's share, but not for `ReadAsync`.

An announced read costs 1.5 to 1.9 times an unannounced one. It is resolved three times in the client, is announced in the table format that earlier releases read, and holds a reservation with a timer.

With one read for each owner, two messages and their wake-ups remain for each read. The batched model of that case costs 116 µs on an idle machine. The stream shuffle avoids the case.

### The whole scenario

CPU µs for a read in profiles of all nodes and clients of `sample_reads`, with 30 steps and TLS, at a raised priority on a busy Xeon. The harness reports 70, 75, 77 and 45 for these runs.

| | Two runs | OpenSSL and glibc without AVX-512 | 8 hosts, a quarter of the data |
|---|--:|--:|--:|
| The client's own code, with 2.5 for the benchmark's comparison | 13.1, 14.2 | 12.7 | 10.5 |
| The node's own code | 10.7, 11.4 | 11.1 | 5.1 |
| Kernel | 12.4, 12.8 | 12.8 | 7.8 |
| `memmove` | 11.2, 11.6 | 11.0 | 7.7 |
| `malloc` and `free` | 9.4, 10.2 | 9.6 | 5.3 |
| libcrypto and libssl | 7.1, 7.8 | 13.5 | 3.9 |
| CRC and XXH3 | 2.0, 2.2 | 1.8 | 1.6 |
| Other libraries: clocks, mutexes, trees | 3.5, 3.7 | 3.8 | 2.4 |
| Total | 69.3, 73.9 | 76.0 | 44.4 |
| Reads that go to a peer in a batch | 64% | 64% | 43% |

The first second costs twice as much as a later one, which is 5 µs of the mean.
The [idle EPYC's 92 to 105 µs](../measurements/snapshots-and-batches.md) therefore differ from the smaller jobs in three ways:

- **The job's size adds 25 to 30 µs.** Half as many reads again go to a peer, and the nodes' cost almost doubles.
- **AES-GCM without AVX-512 adds 6 µs.** That EPYC lacks it.
- **15 to 28 µs remain between the machines.** Nodes and clients are alike 1.2 to 1.4 times slower there. It was not profiled, so the processor and the idleness are not separated.

### Checksum tables

A window of a very large dataset needs its table block first. That fetch remains, but it is now a batched read of one block, apart from a version's first 32 pages, which ask the group tracker.
Its cost was not measured separately. The stream shuffle needs one for each 1 MiB instead of each window.

Sending a chunk's checksums with its data would remove the message too. The CRC combination above verifies 512 bytes of a table block without the rest. But a chunk's key covers its checksums, so a client
that lacks them can neither look in its host's memory nor announce or prefetch the chunk. Owners would need an index from the table block and position to the key, also on flash.

## Reads that a batch does not serve

| Not served | Reason |
|---|---|
| A miss; an unconnected owner; a reader group | The route has other hops |
| A block that many hosts have just requested | The owner redirects them |
| An owner with a slow or limited uplink | It declines or paces them |
| A node that is silent for a hedge delay, late, or of an earlier release | It gets no batches for a growing time. The fetch's timeout counts from the start of the silence |

A client batches few reads of a dataset while most of them miss. `tidepool_batched_reads_total` counts those that a node has served.
