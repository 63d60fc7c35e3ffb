# Journal

The journal records why Tidepool is built as it is: each problem, the options with their numbers, and what failed.
An entry describes the code when it was written. The [manual](../docs/) describes today's. Older entries say roster for the pin session table,
frozen for an inactive session, pin round for the reregistration of pins, stamp for a watermark, and urgency for scheduling parameters.

| Directory | One file for each | Named after | To find one |
|---|---|---|---|
| [design/](design/) | Design decision | Its subject | Use the index below |
| [bugs/](bugs/) | Bug, with its cause and fix | The failure: `deep-object-stops-collection.md` | `ls journal/bugs/*collect*`, or `git grep -il 'symbolic link' journal/bugs` |
| [measurements/](measurements/) | Series of benchmark runs, fault runs or checks | The release or activity measured | `git grep -l SCENARIO_OR_COMMIT journal/measurements` |

[Known issues](../docs/known-issues.md) lists the open bugs. Add a line below for each new design entry;
[a test](../tests/tools/test_links.py) checks the index and the links.

## Catalog and commits

- [catalog](design/catalog.md): Linearizable publish, pin and delete on stateless metadata nodes, without grace periods.
- [catalog-growth](design/catalog-growth.md): Checking and listing a catalog of 20,000 datasets.
- [commit-conflicts](design/commit-conflicts.md): Preconditions, so that a commit does not overwrite a concurrent one.
- [unknown-attempt-tokens](design/unknown-attempt-tokens.md): Refusing to repeat an attempt whose token an earlier release erased.
- [control-plane](design/control-plane.md): Batching the opens and pins of 4,096 hosts.
- [large-member-lists](design/large-member-lists.md): Distributing a member list of 32,768 hosts.
- [background-work](design/background-work.md): Pin session table and identity checks with many source endpoints.

## Garbage collection, pins and retention

Collection's base protocol is in [catalog](design/catalog.md).

- [pin-roster](design/pin-roster.md): Why collection does not trust etcd alone to know the pins.
- [epoch-ownership](design/epoch-ownership.md): Collection frees only what its epoch wrote or adopted (`gc --adopt`).
- [batched-collection](design/batched-collection.md): Deleting in batches and collecting datasets concurrently, with each check that precedes a deletion.
- [whole-job-control](design/whole-job-control.md): What limits the start, saves and restart of 131,072 ranks.
- [pin-listing](design/pin-listing.md): Listing 131,072 pins in linear time.
- [shared-pins](design/shared-pins.md): Workers share their parent's pin, and need no metadata service.
- [content-ids](design/content-ids.md): Handles and pins identify content, because version numbers can repeat.
- [partial-version-retention](design/partial-version-retention.md): `--keep` waits for a complete version before it deletes one.

## Recovery and cluster identity

- [recovery-merges-epochs](design/recovery-merges-epochs.md): `recover` merges epochs, and never selects one.
- [recovery-number-ranges](design/recovery-number-ranges.md): `recover` starts an unused range of version numbers.
- [source-identity](design/source-identity.md): Detecting an unmounted, empty or foreign source disk.
- [source-lease](design/source-lease.md): A lease on the source stops a replaced cluster from serving a stale `latest`.
- [one-cluster-per-process](design/one-cluster-per-process.md): Refusing a configuration that mixes two clusters.
- [copied-clusters](design/copied-clusters.md): Running copies of etcd or of a state directory (reversed by later fixes).

## Manifests, publishing and import

- [manifest-format](design/manifest-format.md): One paged format for a small checkpoint and for 32 million objects.
- [manifest-merge](design/manifest-merge.md): Merging the interleaved fragments of many writers at commit time.
- [scattered-commits](design/scattered-commits.md): Prefetching the leaves of an append of scattered keys.
- [version-diff](design/version-diff.md): `diff` in time proportional to the difference, and `du`.
- [publish-mistakes](design/publish-mistakes.md): One directory walk for `publish` and `import`, and the inputs that it refuses.
- [upload-pipeline](design/upload-pipeline.md): One writer on several cores, from reused or borrowed memory.
- [upload-passes](design/upload-passes.md): Each pass over an uploaded byte, its least cost, and the round trips of a small publish.
- [import-at-scale](design/import-at-scale.md): Appends, unchanged objects, divided listings and a small resume file.
- [import-resume](design/import-resume.md): Resuming an import that copies.
- [import-shard-identity](design/import-shard-identity.md): Which shards belong to one import.
- [import-shards-and-refusals](design/import-shards-and-refusals.md): Detecting an absent shard, and `verify` with a wrong secret.

## Read path and prefetching

- [read-engine-modules](design/read-engine-modules.md): The modules of the read engine.
- [read-engine-size](design/read-engine-size.md): Which mechanisms of the read engine could be removed.
- [chunk-size](design/chunk-size.md): The sizes of a chunk and of a reply.
- [stripes](design/stripes.md): Placing stripes of chunks, for large source requests.
- [partial-blocks](design/partial-blocks.md): Small reads that fetch less than whole 16 KiB blocks.
- [announced-reads](design/announced-reads.md): Owners load announced reads in deadline order.
- [announcements-cost-no-hits](design/announcements-cost-no-hits.md): Announcements that displace no data, loads in a first pass, new hosts and `warm`.
- [startup-queue](design/startup-queue.md): Ordering a client's first reads before it works on them.
- [window-overtaking](design/window-overtaking.md): Why later reads do not count toward a due read's window.
- [source-hedges](design/source-hedges.md): Repeating a source request whose first byte is late.
- [read-ahead](design/read-ahead.md): Read-ahead for unannounced sequential reads, and local hits.
- [metadata-lookups](design/metadata-lookups.md): Looking up manifest pages and checksums in shared memory.
- [batched-reads](design/batched-reads.md): The client's CPU time for small reads (`read_many`).
- [small-read-latency](design/small-read-latency.md): The latency of small peer hits and cold reads.
- [neighbor-grid](design/neighbor-grid.md): Routing small reads over existing connections.

## Restoring on many hosts

- [restart-herd](design/restart-herd.md): Relay trees for a checkpoint that every host reads.
- [declared-groups](design/declared-groups.md): Readers declare their group, instead of discovering it.
- [herd-cohorts](design/herd-cohorts.md): Discovering a herd, and trees for slices (replaced by declared groups).
- [restore-timeouts](design/restore-timeouts.md): What a restore does after a timeout.
- [restore-cpu](design/restore-cpu.md): TLS dominates the CPU time of a fast restore.
- [memory-passes](design/memory-passes.md): Passes over DRAM limit a fast read.

## Slow and failed peers

- [hedging](design/hedging.md): Hedging when a request makes no progress.
- [rate-based-hedging](design/rate-based-hedging.md): Hedge delays from the measured rate (partly replaced by declining owners).
- [declining-owners](design/declining-owners.md): Slow nodes decline requests, and one hedge rule remains.
- [failover-timeouts](design/failover-timeouts.md): Reaching the source within one second without overloading it.
- [fallback-under-cpu-shortage](design/fallback-under-cpu-shortage.md): False timeouts on hosts that are short of CPU.

## Cache

- [eviction](design/eviction.md): The eviction policy for epochs that exceed the cache.
- [cache-memory](design/cache-memory.md): One arena for retained data and buffers.
- [buffer-allowance](design/buffer-allowance.md): Limiting the buffers that displace retained data.
- [checkpoint-retention](design/checkpoint-retention.md): Keeping a checkpoint cached, and restarting with a spare host.
- [job-isolation](design/job-isolation.md): Protecting a job from another job's saturating scan.
- [large-caches](design/large-caches.md): The bookkeeping cost of caches of up to 8 TiB.
- [flash-timeout](design/flash-timeout.md): Distinguishing a failed flash device from a long queue.

## Sources and S3 stores

- [source-backpressure](design/source-backpressure.md): A saturated source delays reads without failing them.
- [source-transport](design/source-transport.md): One multiplexed connection to a source server that is short of CPU.
- [busy-source-uploads](design/busy-source-uploads.md): Uploads of many writers to a busy source.
- [s3-connections](design/s3-connections.md): Connection reuse and concurrency for an S3 store.
- [s3-overload](design/s3-overload.md): Congestion control for an S3 store.
- [s3-receive-window](design/s3-receive-window.md): Dividing a slow S3 link between processes.

## Runtime and transport

- [async-runtime](design/async-runtime.md): Coroutines, cancellation and the boundary to the simulator.
- [io-model](design/io-model.md): Threads and system calls for flash and network I/O.
- [shared-connections](design/shared-connections.md): One connection for all threads of two hosts.
- [payloads-outside-tls](design/payloads-outside-tls.md): A switch that sends large payloads unencrypted.
- [bulk-read-cpu](design/bulk-read-cpu.md): What remains of the CPU time of bulk reads with TLS.
- [batched-hits](design/batched-hits.md): Small hits without the per-read engine, and what they still cost.
- [transport-cost](design/transport-cost.md): The CPU time of transfers between hosts, with and without TLS.
- [worker-wake-ups](design/worker-wake-ups.md): Why a condition variable blocked event loops on a saturated machine.
- [descriptor-limit](design/descriptor-limit.md): Sharing the file descriptor limit with the application.

## Datasets and loaders

- [python-interfaces](design/python-interfaces.md): The Python API, and one global order that resumes at any world size.
- [block-shuffle](design/block-shuffle.md): Block shuffle, announcements by time, and mixtures.
- [pretraining-stalls](design/pretraining-stalls.md): What stalled the pretraining benchmark, and the fixes.
- [token-file-formats](design/token-file-formats.md): Which objects count as token files.
- [sample-index](design/sample-index.md): Creating a dataset of millions of objects without listing it.
- [dataset-formats](design/dataset-formats.md): The NumPy loader, the stored index, and packing documents without a table.
- [stream-shuffle](design/stream-shuffle.md): A shuffle that gives each block to one rank.
- [loader-overheads](design/loader-overheads.md): Large mixtures, small files, local hits, and the ranks' store requests.
- [rank-comparison](design/rank-comparison.md): The ranks of a host share their requests to the process group's store.
- [loader-position](design/loader-position.md): Immutable datasets, and a position for each loader.
- [trainer-position](design/trainer-position.md): Under Lightning's `Trainer`, the position is a function of its steps.
- [dataset-epochs](design/dataset-epochs.md): Epochs and ranks under other loaders (replaced by loader position).

## PyTorch checkpoints

- [snapshots](design/snapshots.md): Staging, replicating, restoring and uploading checkpoints in the nodes' memory.
- [snapshot-control](design/snapshot-control.md): How metadata nodes without a leader complete, offer and upload snapshots.
- [snapshot-redundancy](design/snapshot-redundancy.md): Full copies against erasure coding.
- [snapshot-scale](design/snapshot-scale.md): Snapshots with a node down, at gigabytes a host, and at 131,072 ranks.
- [snapshot-memory](design/snapshot-memory.md): Why copies use the memory of a host's own ranks last.
- [checkpoint-layout](design/checkpoint-layout.md): Storing checkpoints in PyTorch's own layout.
- [checkpoint-manager](design/checkpoint-manager.md): An index that does not grow with the ranks, and replicas that are compared instead of assumed.
- [local-directories](design/local-directories.md): A temporary directory for tools that take only paths, and how an unfinished writer is detected.
- [checkpoint-staging](design/checkpoint-staging.md): Keeping training steps fast during an asynchronous save.
- [checkpoint-conflicts](design/checkpoint-conflicts.md): A delayed save does not replace its successor's checkpoint.
- [checkpoint-failed-saves](design/checkpoint-failed-saves.md): Cleaning up after a failed or interrupted save.

## fsspec

- [fsspec-writes](design/fsspec-writes.md): Writing by URL from libraries that never commit.
- [file-commits](design/file-commits.md): Only a file's opener commits it, so a failed writer commits no prefix.
- [fsspec-one-writer](design/fsspec-one-writer.md): Preventing lost updates with one writer for each file that was read.
- [fsspec-conflicts](design/fsspec-conflicts.md): Failed and concurrent writes (partly replaced by the one-writer rule).
- [fsspec-delegation](design/fsspec-delegation.md): Which transaction a thread or task belongs to (partly replaced by the one-writer rule).
- [fsspec-listed-versions](design/fsspec-listed-versions.md): One version for a whole pass over a listing.

## S3 gateway and mount

- [gateway-latest](design/gateway-latest.md): What `latest` means across the range requests of one download.
- [gateway-requests](design/gateway-requests.md): Which requests the gateway can refuse, to avoid mixing versions.
- [gateway-wrong-answers](design/gateway-wrong-answers.md): The rules that ended the gateway's wrong responses and leaks.
- [mount](design/mount.md): The page cache, read-ahead and libfuse.

## Operations and packaging

- [teams](design/teams.md): Permissions for datasets, and the audit log.
- [diagnosis](design/diagnosis.md): Errors that name the cause of a misconfiguration.
- [stall-diagnosis](design/stall-diagnosis.md): How `top` finds the cause of a recent stall.
- [stall-history](design/stall-history.md): How `stalls` explains a stall of hours ago.
- [tier-attribution](design/tier-attribution.md): Which tier `top` credits for a prefetched byte.
- [local-cluster](design/local-cluster.md): Stable addresses and process tracking for `tidepool up`.
- [deployment](design/deployment.md): Testing the deployment files by running them.
- [wheel-symbols](design/wheel-symbols.md): Keeping the wheel's libstdc++ apart from PyTorch's and JAX's.

## Tests and benchmarks

- [simulation](design/simulation.md): The deterministic simulation and the fuzzers, and what they found.
- [simulation-after-the-lease](design/simulation-after-the-lease.md): Making the simulation exercise each recovery rule.
- [fault-testing](design/fault-testing.md): Checking the guarantees on real processes under faults.
- [test-races](design/test-races.md): Removing races from the cluster tests.
- [ci-duration](design/ci-duration.md): Shortening CI without dropping a check.
- [lost-time](design/lost-time.md): Measuring the time that a job loses to storage.
- [timeline](design/timeline.md): Measuring where the time of each phase goes.
- [sweep-bounds](design/sweep-bounds.md): Lower bounds and features for randomly generated jobs.
- [competing-systems](design/competing-systems.md): Tuning nginx and libtorrent for the comparison.
- [harness-tls](design/harness-tls.md): Benchmarking with TLS, and what the harness had hidden.
- [namespace-network](design/namespace-network.md): The throughput limit of the benchmarks' namespace network.
