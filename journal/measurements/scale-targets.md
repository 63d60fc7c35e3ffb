# The nine scale targets

Release 1f1213b could neither start nor save a job of 16,384 hosts with 8 ranks each and 600 TB. These are the targets that were set for it, and their current figures.
Figures are single runs on one machine with 32 cores, usually a busy one. *Simulated* ones run the real code in virtual time, without CPU costs. No real cluster had more than 903 hosts.

| | Target | Figure | Verdict |
|--:|---|---|---|
| 1 | 131,072 writers finish at the source's rate, and fail only if the draft makes no progress | [None fails](../design/busy-source-uploads.md), at 1.003 times the bound (simulated). None of 4,096 real writers fails | Met |
| 2 | 32,768 members; a change costs its own size; under 0.25 cores a metadata node at 16,384 | [They join](../design/large-member-lists.md) in 47 s. A change costs a client 240 bytes. [0.13 to 0.19 cores](whole-job.md#on-an-idle-machine) with TLS on an idle machine, and 0.27 to 0.33 on a busy one | Met on an idle machine |
| 3 | 1 s and 50 MiB to the first batch, also for 32 million objects | [0.03 to 0.7 s](../design/sample-index.md) warm, and 20 MiB. Cold: 0.6 s for equal shards, and 1.1 and 2.0 s for 9.4 and 32 million uneven ones. The [ranks' comparison](../design/rank-comparison.md) takes 2.6 s (extrapolated) | Missed for cold uneven shards, and for the comparison |
| 4 | About one connection for each pair of hosts, and a cap | [2.7 sockets for each peer](../design/shared-connections.md) instead of 16, with 128 nodes of 8 threads. `read.max_connections` is the cap | Missed by a constant, and for the source |
| 5 | Collection of 10,000 blobs/s at 20 ms; no dataset delays another | [10,571 blobs/s](../design/batched-collection.md) for a 3 TB checkpoint, and 9,529 for 65,536 blobs. Eight datasets are collected at a time | Met, up to eight datasets |
| 6 | An append of 9,400 scattered keys in 15 s; `pin list` of 131,072 in 2 s | [12.6 to 21.3 s](../design/scattered-commits.md#where-the-time-goes) on a busy machine, and 12.6 and 12.7 with the current worker pool. Live pins: 1.5 s on an idle machine, and 1.8 to 3.6 s on a busy one. Stale pins: 3.2 s | Append met, unless its metadata node is short of CPU. Stale pins missed |
| 7 | Under 1% stall for 888 datasets, or 200,000 small files | [0.1%](../design/loader-overheads.md) for each, in three runs | Met |
| 8 | A tenth of the hosts join or leave at peak load with under 0.5% stall, and no reread | [Leave: 0.32%](fast-epochs-profile.md#a-tenth-of-the-hosts-leave), with real processes. Join: at most 0.39%, and no source request (simulated, below) | Met on ten hosts, except for an idle new host |
| 9 | `import` and `verify` use several cores and divide their work; an append costs its own size | [Shards divide](../design/import-at-scale.md) the listing and the keys, and `--prefix` appends. A GiB is [imported](../design/upload-pipeline.md) in 1.4 s, and verified in 0.24 s on four cores | Met, except that neither fills 32 cores |

Writers no longer put `.checksum-probe`, and the poll of the pin sessions starts after the delete markers. The latter was not timed again.

## The misses

| | Cause | Tried, and what remains |
|--:|---|---|
| 2 | A heartbeat or poll costs about 70 µs, in a flat profile with a heap of 1 GiB | Huge pages for that heap give [0.23 cores instead of 0.33](whole-job.md#with-tls). Otherwise only a longer interval helps, which delays the detection of a dead host |
| 3 | Uneven shards need about 6,500 pages, 256 at a time, and one thread decoded them | Workers now decode them, which cut a smaller case by 30%. The large one was not run again |
| 3 | A host sends 15 requests of 10 µs to PyTorch's store, where 1 s allows six | Sharing them within a host gained a factor of eight. Merging the keys remains |
| 4 | Each direction has its own connection, and overlapping calls open more | One for both needs calls in both directions on one stream |
| 4 | Each thread connects to each endpoint of `tidepool source`, because it detects a silent server by its own connection's receive time. That is up to 524,288 connections and 20 GiB for an endpoint (calculated) | They close after 10 minutes without a call. The pool was not extended to them |
| 6 | The append takes 3.4 s without source latency, and 6.6 s at a constant 20 ms. The latency's tail adds 4 to 7 s. Its event loop also [waits up to 10 s for a core](../design/scattered-commits.md#where-the-time-goes) on a busy machine | It has no run on an idle machine. A longer prefetch window was not tried |
| 6 | Two metadata nodes each load the pins through etcd's JSON gateway, one after the other | The confirming listings now omit stale pins: 3.2 s instead of 6.0 s, and 7.0 s instead of 9.9 s with one pin in each record. Both pairs ran side by side. gRPC remains |
| 8 | A new host without connections loses the misses of one round trip: [8 MiB of 64](../design/announcements-cost-no-hits.md#new-hosts-and-warm) | Connecting first made a herd read chunks twice |
| 9 | The event loop blocked while it woke workers. [After that](../design/import-at-scale.md#what-limits-the-cores), `verify` is limited by its 8 workers or the source server's 8 threads, and a copy partly by `upload_buffer` | A [semaphore](../design/worker-wake-ups.md) raised an import in place from 3 cores to 13 to 17. With more threads, the client's one event loop is the next limit |

## A join that moves stripes

```
simulate_epochs --hosts 10 --joining-hosts 1 --memory-mib 128 --flash-mib 0 --data-mib 640 --read-kib 1024 \
    --reads-per-step 16 --compute-ms 200 --steps 60 --link-mib-s 100 --source-mib-s 100 --seed N
```

Each host reads 80 MiB/s over a link of 100. The tenth reads from the start, but owns nothing until 5 s into the job, when all processes get the new list at once.

| Seed | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| Stall with the join, % | 0.00 | 0.00 | 0.30 | 0.39 |
| Stall if it is a member throughout, % | 0.94 | 0.00 | 0.00 | 0.00 |

No run sent the source a request. The join's cost is within the variation between seeds. It was not measured with real processes, or with the neighbor grid.
A pair of runs with 20 hosts did not finish within its limit of 100 s of real time.
