# The CPU time of bulk reads with TLS

## Problem

Cached shards cost 1.3 to 1.5 times a model that moves the same bytes through libssl, verifies them and copies them to a reader. The target was 1.1.

Shares of the samples of nodes and clients, with 4 hosts of `fast_shards --loopback --tls`, before the changes:

| Work | % |
|---|--:|
| The kernel: TCP, its two copies, socket pages | 26 |
| The client's copy from the arena, without its checksum | 10 |
| AES-GCM | 10 |
| Four copies around it: two in libssl, and two in the BIO | 9 |
| The benchmark's check of the content, which the results exclude | 9 |
| The engine and RPC, of which no function has 0.5% | 11 |
| Wake-ups | 7 |
| Checksums in the node and the client | 6 |
| libssl's and libcrypto's work for each record | 5 |
| `malloc` and `free`, of which 2.1 are libssl's record buffers | 5 |

## Kept

| Change | Its own gain | Method |
|---|---|---|
| One loop loads a block, stores it to the checked copy and to the caller's buffer, and prefetches the next block | 0.194 to 0.155 CPU s/GiB on 2 threads, and 0.248 to 0.185 on 12 | The copy alone, alternating, on a busy machine |
| A client's event loop makes large copies itself, while they take under half of its time. That saves two wake-ups a MiB | The rest of the client's gain, which was 22 to 27% with both changes | Three concurrent pairs of runs |
| libssl keeps its record buffers during a transfer, and frees them when the connection waits for a frame | At most the 2.1% above. The nodes' time for each byte from peers changed by -5%, +1% and -1% | The same runs |

The copy used to have three phases, each of which left the loads or the stores to DRAM idle. Without the prefetch, the single loop gained nothing (0.200). AVX2 would gain up to 6% more, and
needs a dispatch by processor.

## Results

Eight hosts on an idle machine with 32 cores, in CPU s/GiB, alternating. The same work cost twice as much there as on the machine of the profile.

| Workload | Before | After | Reference |
|---|---|---|---|
| `fast_shards`, 48 steps | 3.03, 3.06, 3.13 | 2.93, 3.10, 2.96 | The model on 16 hosts: 2.66, 2.87, 2.76 |
| `fast_epochs`, 40 steps, once | Not run | 4.26, with 31% stall | Raw TCP: 1.55, with 0.6% stall |

**The gain of 3% is barely outside the noise, and both targets are missed.** The shards cost 1.07 times the model, but 15% of their bytes are local hits. With the model's cost of a reader alone for those,
the ratio is 1.23, and was 1.28. `fast_epochs` costs 2.7 times raw TCP, against a target of 1.9. That would be 2.95 CPU s/GiB, little more than the model's 2.76 for memory hits alone, while
the scenario also reads flash and the source, and saves checkpoints. On such a processor the target needs cheaper TLS, not only less bookkeeping.

`restart_herd` (16 hosts), `slow_peer` (32) and `training_job` (12) ran once beside the previous build, with the rejected pause below still in place. They took 21.4 against 21.6 s, and stalled 5.8% and 0.05% in both.

## Rejected

| Design | Result |
|---|---|
| Measuring a node's uplink at most every 10 ms while it is fast, which saves an acknowledgement for most chunks | `slow_links` stalled 0.90% instead of 0.55%, and hedged 165 MiB instead of 127, in one pair of runs. Its gain was below the noise |
| mimalloc in nodes and clients | 11% before the changes, and nothing after them, in one run each. A library cannot replace its process's allocator either |
| glibc without fast bins | 8% in one run, where equal builds differed by 5%; nothing for small reads |

## Not built

- **Records outside libssl.** Encrypting from the arena into the send buffer, and decrypting into the arena, would remove the four copies and most of the work for each record: up to 14% by the profile, less
  the DRAM accesses that two of those copies make. The wire format could stay TLS 1.3, with the traffic secrets from the key log callback. It is the largest remaining gain, and it would make us the
  maintainers of a record layer. Kernel TLS does the same without that cost, but this machine lacks it.
- **One request for a stripe.** The requests of a stripe already share one write on each hop. What remains for each chunk is its `Subscription`, fetch, timer and call in two processes: most of the 11%, and the
  rest of `malloc`. One call could remove perhaps half. But coalescing, hedging, redirects and relaying all work by chunk, so the server would still create most of that state.
- **Flash hits and cold reads** add the disk's or the source's transfer and one checksum. Their profiles showed no further copy in the nodes, so they gain only what the client gains.
