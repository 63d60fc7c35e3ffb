# Targets for fast hosts and small samples

Of these ten targets, four are met and six are missed. Each figure is the latest of its linked entry, which has the runs, the hardware and each change's own gain. All use TLS unless stated.

| Measure | 1f1213b | Target | Now | Cause of the miss | Attempts that failed |
|---|---|---|---|---|---|
| [`fast_epochs`](fast-epochs-profile.md): stall; CPU ÷ raw TCP's | 36 to 46% in the same runs; 2.5 in earlier ones | 1%; 1.9 | [**19 and 20%; 2.7**](release-comparison.md#the-final-code-commit-d595db22), and 40% on an overloaded host | The job has 23 s of work for every core in 22 s, so perfect scheduling would stall 5%. libssl's copies and records are 23% of the CPU time, and bookkeeping 24%. The other points of stall come from saturated threads, which ignore deadlines | Ten transport variants, of which the best gained 6%; no pacing; a larger window; huge pages |
| [Cached shards](../design/bulk-read-cpu.md): CPU ÷ the model's | 1.35 to 1.5 | 1.1 | **1.23** | A subscription, fetch, timer and call for each chunk in two processes | mimalloc; glibc without fast bins; fewer acknowledgements |
| [Payloads outside TLS](../design/payloads-outside-tls.md), shards: CPU ÷ raw TCP's | 2.2 to 2.5 | 1.2 | **1.22** | Within the spread of the runs. Raw TCP neither verifies nor caches | None beyond those of the row above |
| The same for a restore | 2.2 to 2.5 | 1.4 | 1.33 | | |
| [`sample_reads`](release-comparison.md#the-final-code-commit-d595db22): CPU for a read; first step | 208 µs; 1.9 s | 50 µs; 0.6 s | **94 µs**; 0.44 s | A [flat profile](../design/batched-hits.md#what-stands-in-the-way): 8 KiB move as 20 to 24, and each read is an operation in the client. On a Xeon, [profiles account for all of its 70 to 75 µs](../design/batched-hits.md#the-whole-scenario), of which the job's size causes 25 to 30. The lack of AVX-512 adds 6. The other 15 to 28 are a difference between the machines, which is not profiled | That entry's wrong guesses. Exact ranges and one operation for a step were not built |
| [The PyTorch loader](../design/loader-overheads.md#local-hits) ÷ a memory map | 0.5 | 1 | 1.03 to 1.86, in medians of six shapes | | |
| [Stream shuffle](../design/stream-shuffle.md#cpu-time): CPU ÷ the block shuffle's | 1 | 0.2 | **0.33 to 0.44**, on 16 hosts with one window for each owner | The caller's copy and conversion to int64 are 0.14 in either order. The nodes' ratio is 0.18 to 0.28 | None |
| [First step](../design/startup-queue.md) ÷ that of a job with one step | 1.5 to 3.8 | 1.2 | 1.1 for small reads on four hosts; 1.13 on a distant source; 1.15 and 1.3 in two later pairs | | |
| [Source bytes](data-path-after-shared-connections.md) with announcements ÷ without, in `fast_epochs` | 1.45 to 3.2 | 1 | 0.94 to 1.01 | | |
| [Random jobs](random-job-misses.md#seeds-42010-to-42021): passed; stall over 3% | 3 to 7 of 40; 5 to 9 | 32; 0 | **2 of 12; 7** with flash on a shared disk. **4 of 10; 2** on a busy machine. [**3 of 5**; 0](release-comparison.md#the-final-code-commit-d595db22) on an idle one, in tmpfs | Source bytes: rounding of small reads, buffers in caches of under 100 MiB, and two checkpoints during a publish. First steps: stripes of 1 MiB under a request limit. Other late first steps and some stalls are not isolated | [Eviction and pacing variants](../design/checkpoint-retention.md#source-bytes-of-random-jobs); [smaller windows](../design/buffer-allowance.md#designs-that-lost) |

The first step and the source bytes meet their targets only in the median. The random jobs are no series of 40.

## Not built

One request for a stripe could halve the bookkeeping, which is 12% of the CPU time of `fast_epochs`. That would give about 2.3 times raw TCP's, so it meets neither target alone.
Checksums with the data help only reads whose table is not cached, and that fetch was not measured. They need [another chunk key](../design/batched-hits.md#checksum-tables).

## The slowest reads under faults

| Case | State |
|---|---|
| [Half of the relays lose the source](../bugs/isolated-relays-delay-restore.md) | Fixed: 1.47 s before, 0.97 s now, in simulation |
| [Prefetches behind a stopped source](../bugs/stopped-source-blocks-prefetches.md) | Open, after two attempts |
| [Peers that are also mostly paused](../bugs/late-peers-slow-bulk-failover.md) | Open: the wait prevents several times the source bytes |
| Undeclared herds with [isolated owners](../bugs/clients-time-out-before-their-node.md) | Fixed: 3.0 to 4.6 copies from the source before, 1.4 to 1.7 now, in simulation |
| Undeclared herds with [slow first contacts](../bugs/undeclared-herd-rereads-source.md) | Open: they cost source bytes |
| S3 stores that are [overloaded](../bugs/s3-overload-unequal-shares.md) or [slow](../bugs/s3-dead-connection-on-slow-store.md) | Open: S3 has neither a fair queue nor heartbeats |
| [The host's own node is paused at 1 GiB/s](fast-epochs-profile.md) | Open: its client decrypts on one thread, and a step stalls up to 1.1 s |
