# Writes by URL

## Problem

Lightning, `torch.distributed.checkpoint`, Hugging Face, pyarrow, pandas and zarr could read from a
`tidepool://` URL, and none could write. They write file by file, from several threads and processes,
and never say when they are done. A draft with `base="latest"` drops whatever was committed after it
began.

## Concurrent writers

| Option | Result |
|---|---|
| Refuse a commit whose base is no longer the latest, and retry in the client | N writers need O(N²) drafts, and a retry needs the uploaded blobs of an aborted attempt. Not built |
| **Merge over the newest version in the metadata service, and number the result only if that version is still the newest** | Chosen. A fragment is already a set of changes. No pin is needed, since a collector never removes the newest version |
| Also merge all waiting commits into one version | Needs several attempts for each version in the stored records. Not built; it is the next step if thousands of ranks save by URL |

A mutex for each dataset keeps one node's commits from invalidating each other. Between nodes the loser
merges again, so a busy node can delay another's queue until its own is empty. Mode `x` passes the base to
the merge as one more exclusive writer. The options travel in their own RPC method: an older node would
ignore the unknown fields, merge over the old base, and silently lose files.

Times on a machine with a load average of 45 to 90 on 32 cores, one run each:

| Workload, 1,000-byte files | Time |
|---|---|
| One version a file, in four series of 500 on one dataset | 92, 147, 107, 112 ms a file |
| 32 processes, 20 files each | 26 commits/s; the slowest took 6.5 s; all 640 files present |
| 10,000 files in one transaction | 2.0 s |
| `mv`, `rm` of those | 2.4 s, 0.6 s |
| One file into a version of a million | 0.13 s |

## Reading inside a draft

fsspec transactions normally hide their files until the commit. That is wrong for zarr, which reads a
chunk to update part of it and takes a missing one for zeros, and `torch.distributed.checkpoint` renames a
file that it has just written. An overlay in Python would have repeated every listing function.
`Draft::Preview` instead runs the commit's merge in the client, and returns an ordinary `Version`. `Copy`
takes its sources from the preview, so a draft references only its own blobs and its pinned base's, and
the collector needs no new rule. Copying from any open version would have needed a pin that outlives the
writer.

## Retention

With `--keep 1`, two ranks that overwrite a checkpoint and stop before the metadata leave one version, with
new shards and old metadata.

| Option | Result |
|---|---|
| Count a version once it has been the latest for some time | The state that a killed job leaves is the most stable one |
| Never delete file-by-file versions after the last complete one | A dataset that only pandas writes would ignore its retention |
| Recognize `.metadata` | Covers one library |
| **Keep the newest N complete versions, and the newest N** | Chosen. At most 2N. Transactions, drafts and renames are how writers mark an end |

It is a convention, not a proof. `save_to_disk` and zarr mark no end, and another writer's transaction or
rename in the middle of an overwrite counts as complete. A named draft is exact.

## A killed overwrite of a distributed checkpoint

An independent check broke that convention with `--keep 1`. It killed a `dcp.save` after the first of two
shards. `latest` loaded tensors of both saves without an error, and one unrelated transaction then counted
as complete and expired the last whole checkpoint. Documenting a rollback had been no fix.

| Option | Result |
|---|---|
| Remove `.metadata` with the first shard, and track unfinished overwrites in retention | Needs new state in version records and recovery. A client cannot set it, since its commit is rebased over versions that it has not seen. Not built |
| A named pin on the version before the overwrite | Leaks when the directory is removed, and the version is still deleted. Not built |
| Write shards under temporary keys, and rename them with the metadata | A writer mistaken for a save would have its closed files silently ignored. Not built |
| **Move the old checkpoint to a subdirectory, by reference, in the commit of the first shard** | Chosen. Every version holds a whole checkpoint, so retention needs no rule. Ranks that race write identical backups |

It covers one library, which the table above rejected, but only that library's file names say which
files belong together. The names alone are not enough: a file-by-file copy writes `.metadata` first, and
its shards would move it away. A save is recognized by its `exists` check of the metadata, which every rank
makes first. PyTorch also removes a shard whose write raised, so that removal creates the backup too.
With `use_collectives=False` nothing marks the end of all ranks, so the guarantee holds for each rank.

## Surprises

- Lightning's `_atomic_save` swallows every `PermissionError`. A refused checkpoint would have been
  reported as saved, so a transaction raises a plain `TidepoolError` instead.
- `ModelCheckpoint` asks one long-lived instance whether a file exists, and writes through new ones. With a
  fixed view of `latest` it would overwrite checkpoints of equal name. A write through fsspec therefore
  moves every instance of the process.
- `fsspec.open` closes its file after an exception as it does after success, so that commits a truncated
  file. Inspecting the current exception in `close` would also discard a log that a `finally` block closes.
- pyarrow resolves URLs in C++, and reaches fsspec only through the scheme `fsspec+tidepool`.
