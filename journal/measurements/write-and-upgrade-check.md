# Independent check of writes, changed tests, the sweep's bounds and upgrades

The check was separate from the development of this code. All runs shared one 32-core machine at a load average of 160 to 290.

## Writes

Of the 15 scripts that reproduced lost or mixed data in 3cccc37, 12 exit with 0. The two that overwrite a distributed
checkpoint, and the one with a stock sharded Lightning strategy, end in the refusal that names their remedy.

A save by URL was interrupted before each of its five commits by a replacement of the dataset, two kinds of rollback, and
another save. In all 20 cases it raised or loaded its own tensors, and no finished checkpoint was damaged.

About 30 further programs found these faults, all with default settings and without an error:

| Fault | Cause | Fix |
|---|---|---|
| An open zarr array that had appended once erased another process's next append, or its attributes | A write ended the expectation of its read, but zarr keeps its metadata | The written content becomes the expectation |
| `if not exists: write`, and `touch(truncate=False)`, replaced a file that an old view lacked | Only reads of content were recorded | The thread's next write expects the absence |
| Two ranks that loaded `latest` by URL during a save got steps 1 and 2 | Each rank resolves `latest`, and PyTorch compares nothing | Refused for a `CheckpointWriter`'s version. A broadcast inside `open` would refuse nothing, but hangs ranks that load independently |

Keeping written files in the read sets of [fsspec-conflicts.md](../design/fsspec-conflicts.md) would have evicted reads of many
versions, after which every such file conflicts. A set now stores two 64-bit hashes for each file, of its name and of its
content, so eviction and its versions are deleted. Memory grows by 16 bytes a file instead of 8. A transaction keeps the
names of its reads until it ends. Old and new alternately, three runs each:

| Client CPU time | Before | After |
|---|---|---|
| Cached `cat_file`, 50,000 files | 29 to 31 µs | 16 to 18 µs |
| Read, modify and write of one file, which now previews its draft | 4.3 to 5.2 ms | 6.1 to 6.8 ms |

The first attempt also kept the read that protects a shard from PyTorch's cleanup, so a later `put` of that checkpoint
conflicted. The adapter has 1,378 lines, against 953 in 3cccc37: the goal of less code is missed.

These remained. [The final check](final-check.md#two-lost-updates-through-fsspec) closed those of zarr and of threads:

| Case | Why it stays |
|---|---|
| `trainer.save_checkpoint(URL)` under a stock sharded strategy saves to `./tidepool:/` | Reproduced. Lightning makes the URL a `Path` before it selects a file system, so only patching Lightning could refuse it |
| Three refusals and the save's marker read the call stack | The callers pass nothing that identifies them. A test of each fails if a library renames the function |
| A draft without a base expects nothing, so a dead job's delayed snapshot can become `latest` | It is a blind write with a serial order. Any expectation fails overlapping snapshots. Reusing a draft name fences it |
| A numbered base omits later versions' changes | The caller names it. The service cannot tell a branch from an old version from a number that was `latest` a moment ago. The option's help now says so |
| A write of a file that was read only by number, before a named draft, or never, replaces it | Expecting every blind write would fail two processes that overwrite one status file. zarr's `mode="w"` never reads its metadata |
| A worker thread's update is lost to the thread that created their shared instance | pyarrow's threads write on their creator's behalf, and look the same |

## Changed and deleted tests

| Tests | Verdict |
|---|---|
| Hedge policy | **Weaker.** The delay and the 5% budget remained without any test of their values. Both are tested again. The rule for stalls of several nodes was removed |
| `retained_set_test`, two tests that now read twice | Withdrawn: a checkpoint is meant to outrank data that was read once. The old limits hold for data read twice, and new assertions cover one read |
| Gateway listings of `latest/`, `--allow-ambiguous-latest` | Withdrawn by the refusal, which is tested with both list operations, the AWS CLI and rclone |
| Detectors of a copied etcd or state directory | Withdrawn from the fault model. The two tests of a reboot have shorter limits |
| `rebase_test`, `congestion_window_test`, generated scenarios | Moved, or replaced by tests of the new mechanism |
| HTTP heartbeats, a read's silence | Deleted with that protocol. Cancellation and silence are tested on its replacement |
| Checkpoint overwrites, unclosed files, threads that share a writer, grants, `keep_deleted_versions` | The specified result changed to a refusal or a conflict, and is asserted as exactly |
| Datasets in other loaders, a forked child's own pin | Withdrawn. The refusal and the shared pin are tested |
| `unstrip_protocol` and `glob` no longer insert the version's number | Withdrawn so that `rsync` works. The changelog has the step |

## The sweep's bounds

Two simulations that share only the read plan with the harness ran seeds 100 to 219, of which 25 erase a cache.

- A byte-granular Belady cache, with erasures and restarts, never read less than the lower bound. The bound's median
  is 100% of it, and its minimum 31%. Erasures raise the bound in only 2 of the 25, since foresight avoids their cost.
- A cache of a fixed random subset, without foresight, met the limit on source bytes in every seed. It differed from the
  reference by -5.7 to +6.3% of the bytes read, with a median of 0.
- No bound on time exceeds its reference. A spare starts only after the restart delay, as the restart's bound assumes.

Three of the four seeds whose first-step limit depends most on the CPU ran three times on 8 cores:

| Seed | Delivered | `tcp` | `null` | Limit |
|---|---|---|---|---|
| 162 | 1,094 MiB | 0.60 to 0.65 s | 0.02 s | 1.38 s |
| 106 | 2,136 MiB | 0.78 to 0.85 s | 0.03 s | 2.26 s |
| 218 | 2,160 MiB | 0.78 to 0.97 s | 0.09 s | 2.25 s |

`tcp` has no TLS and no source, so this shows a margin of more than two for them, not a system that attains the limit.
Nothing was changed.

## Upgrades

059ee5d and 3cccc37, the latter also with three source endpoints, each stored about 25 versions: derived ones, compact
pages, imports, retention, named and process pins, open drafts, flash contents, checkpoints and loader states. 3cccc37 added
torchdata states, a killed overwrite with its backup, and partial versions. After a restart with the new programs every
version had the same hash, the flash was kept, and loaders resumed exactly. A reader of the old release kept its deleted
version through the upgrade and a collection, and `recover` restored every version after the loss of etcd.

**Every open draft with a finished writer failed** with `malformed_data`, because the writer's record had a new
encoding. By the code, the missing last writer could then have repeated the commit forever, and the missing expected
version would have aborted each draft with a base. All three are fixed.

Both releases' examples for one machine run unchanged, with a local directory for the import's bucket and 20 training
steps. The exception is `aws s3 ls s3://tokens/latest/`, whose refusal the changelog lists. The systemd, IAM and etcd
procedures were not run.
