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
rank or after a timeout, would count as a save and displace a real one. `mark-complete` does nothing if the latest version is complete, [unless fsspec stored it](../bugs/mark-after-checkpoint-is-ignored.md).
The service [refuses a mark of a version that is no longer the latest](../bugs/mark-completes-another-version.md). It takes no version number, because a commit on a numbered base would revert later writes.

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

## A checkpoint beside another save

A checkpoint may inherit the mixed files of a killed overwrite, and a log beside it makes the same commits as that overwrite. Each record
therefore has its parent, a hash of the keys that it replaced, and whether it is **whole**: a mark, or a commit without a base. Since the
newest whole version, retention keeps the versions between the checkpoints around the first and the last overwrite with each hash.

| Option | Result |
|---|---|
| Keep every overwrite until a mark | Exact, but one rewritten status file keeps every checkpoint |
| Keep the newest mark | It has expired if checkpoints followed it before the overwrite, and a save may have no mark |
| Keep the version before each file's last overwrite | Two killed attempts lose the copy |
| Keep only the overwritten keys | A version is immutable, so this needs new versions that nobody committed |
| **The first and the last overwrite, with their neighbors** | The first keeps the marked save. The last overwrite of a file that the killed attempts did not reach keeps an unmarked one. Neighbors reference the same checkpoint, so they cost little. Chosen |

The cost is up to two checkpoints for each rewritten file, and usually for all files together. Appends do not count, or each run of `CSVLogger` would keep two.
They have the operation `append`, because the service cannot recognize one without reading the object. All removals share one hash, or rotated files would keep every checkpoint.

## What remains

Of several saves without a mark, the newest whole one can expire if killed attempts, with checkpoints between them, have since overwritten or removed
every file. Rewritten logs make the same commits. The state before the first overwrite stays.

A model-run tester found three more limits. Removals share one hash, so beside rotated files one killed overwrite that begins with a removal can expire an unmarked save.
The cost has no bound if the rewritten files have new names: `CSVLogger` keeps two more checkpoints for each launch (13 of 18, against 3 before), and a new zarr group in each epoch keeps all.
`status` does not count those. We kept the rule, because its cost is space that a mark frees, and the old rule lost data. Untried: omitting an overwrite of a file that the preceding checkpoint lacks.

## Tests

`src/meta/retention_test.cc` and `tests/python/test_retention.py`.

## Which fsspec changes are complete

| Change | Its version is |
|---|---|
| A transaction or `mv` that stores a new `*.ckpt` or `.metadata` file, as Lightning and `torch.distributed.checkpoint` do | Complete, so N counts training steps |
| One that only removes such a file, or repeats the previous one, as `last.ckpt` does | Partial |
| Any other transaction, `mv` or draft | Partial if the version that it changes is |
| `tidepool.connect().mark_complete(DATASET)`, or `tidepool mark-complete DATASET` | Complete |
