# Retention waits for a complete version

## Problem

zarr, pyarrow and `save_to_disk` write one version for each file, and mark no end. `--keep N` must delete something, and any version may
be the last whole copy. Commit 1f1213b guessed the ends from series and passes of each process, and two expected-to-fail tests showed it
[deleting that copy](../bugs/known-a5-retention-deletes-complete-array.md). That entry also proves that a rule which sees only the commits
either keeps everything or can lose the copy.

## Decision

The writer says where a save ends. Retention keeps each file-by-file version, and the version that it changed, until N complete versions
follow. The series, their passes and the client's hash of each file are gone.

| Option | Result |
|---|---|
| Series and passes | At most 2N + 1 further versions, but it loses the copy after two killed attempts. Removed |
| Delete any version only once N complete ones follow | One comparison, and no draft names. But a transaction on a partial version is partial, so after one plain write a job that saves in transactions would never free anything. Not built |
| A suffix of the draft name marks a file-by-file commit | The prototype. 3cccc37 and e71df29 wrote no suffix, and 1f1213b omitted it for shards and `*.ckpt` files, so their versions would stay unprotected |
| A field in the version record | Stored versions and clients that are not yet upgraded would still need the name |
| **The operation in the draft name, `write-ID` and the like** | Every release that has partial versions writes it, so nothing is migrated. Chosen |

The exemption of shards and `*.ckpt` files went too. It assumed that a complete version ends their save, which is false for
`model.ckpt` and `optimizer.ckpt` that a program writes with `open`. Now the versions between the newest N checkpoints stay, but they
reference little else: the test with five saves by URL retains N + 1 checkpoints.

## Marking a version

`publish(dataset, base="latest").commit(is_partial=False)` already did it, but not from the command line, and each repetition, as by every
rank or after a timeout, would count as a save and displace a real one. `mark-complete` does nothing if the latest version is complete.
Simultaneous calls can still each publish one. It takes no version number, because a commit on a numbered base would revert later writes.

## Showing the wait

Without a mark, storage grows silently, so `status` and the metrics name such datasets. Counting every held version would list a healthy
job with `--keep 3` for ever, even directly after its mark. A dataset is therefore listed only if its newest version is partial, or it has
fewer than N complete ones. It is no `problem` of `status`, since no request fails.

The list comes from the metadata node's cached records. A dataset without a retention costs one comparison, and the scan of another ends at
its Nth complete version. A reply has at most 20 names, which also bounds the time series.

| Datasets of five partial versions | `get_cluster_status` ms: least, median and most of 9 calls on a loaded machine |
|---|--:|
| None | 4.7, 4.9, 7.8 |
| 1,000 without a retention | 5.0, 5.7, 13.7 |
| 1,000 that wait | 8.1, 8.9, 22.8 |

A cluster of 1f1213b with `--keep 1` and a killed overwrite was also upgraded, and three more processes of that release overwrote the files. The
whole copy stayed readable, and the mark deleted every earlier version.

## Cost

A dataset that is written only file by file frees nothing until it is marked, and its records stay in etcd.

## What remains

A checkpoint completes its whole dataset, so it lets retention delete the last whole copy of another, unfinished save there. A log beside
the checkpoints makes the same commits as that save, and sparing it would free no checkpoint. Keep the two in separate datasets.
`test_checkpoint_keeps_the_whole_copy_of_another_save` is expected to fail.

## Tests

`src/meta/retention_test.cc` and `tests/python/test_retention.py`.

## Which fsspec changes are complete

| Change | Its version is |
|---|---|
| A transaction or `mv` that stores a new `*.ckpt` or `.metadata` file, as Lightning and `torch.distributed.checkpoint` do | Complete, so N counts training steps |
| One that only removes such a file, or repeats the previous one, as `last.ckpt` does | Partial |
| Any other transaction, `mv` or draft | Partial if the version that it changes is |
| `tidepool.connect().mark_complete(DATASET)`, or `tidepool mark-complete DATASET` | Complete |
