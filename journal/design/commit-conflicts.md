# Conflicts between commits

## Problem

A commit had no precondition. It either merged over its draft's base, which reverted every commit since,
or was rebased, which overwrote whatever its keys then held. No fault was needed to lose data: while a loop
ran `publish --base latest --mirror --prefix logs`, 25 of 40 `dcp.save` calls to the same dataset succeeded and
then loaded tensors of different steps. With a paused metadata node, a dead job's shard commit was applied
after the restarted job's save. Each earlier fix had been a guard for one case.

## Decision

Every draft records the version that was `latest` when it began. A commit expects some keys and prefixes to
have the same content there and in the newest version, and conflicts otherwise.
[docs/versions.md](../../docs/versions.md#conflicts) has the table. With the mirror loop and a new directory for each
step, 40 of 40 saves now load correctly, and the delayed shard commit is refused.

Only the chosen column was built, except where there are numbers.

| Question | Chosen | Rejected |
|---|---|---|
| How a commit states content | By reference to one version. The keys that it changes are in its fragments already, so the request does not grow with them | A checksum for each key: a mirror of a million files would need a second manifest. A version for each expectation: nothing pins them. A client that read earlier compares that read with the draft's preview instead |
| Content or version numbers | Size and checksum, so a prefix is compared by the sums in its pages: at most 8 page reads for 50,000 objects | A modification number in each extent changes the stored format. It would also catch a key that was changed and changed back |
| Two writes of equal bytes | A conflict | Accepting the second loses an update when both increment a counter |
| After a conflict | The same transaction aborts the draft | An open draft could be committed again, but a duplicate of the refused request, held by a paused node, could then succeed once the content had changed back |
| A draft without a base | Expects nothing: it derives from nothing, and is serializable at any position | Expecting the whole dataset fails every pair of overlapping snapshots, and a checkpoint whenever a log is written. `CheckpointWriter` expects its metadata file instead |
| A numbered base | Still "that version plus my changes", and expects the whole dataset | Rebasing it silently changes what `--base 3` means. Refusing every base but the newest forbids branching from an old version. So a commit between a program's `open` and its `publish(base=number)` is still reverted, as by a rollback |
| Pinning the expected version | Only when it is the base | With a pin for every draft, a publish that waits for space would hold the version that the operator deletes to make room |
| Many expectations | Beyond 4 KiB, their common prefix | An error would break a large `copy`. The catalog writes 120 writers in one transaction, which bounds their size |
| Finding conflicts | One ordered pass over the fragments' keys | A diff of the two versions makes a one-key commit pay for a concurrent publish of millions. Merging twice and comparing totals needs no new traversal, but cannot name the key or check directories |

The pass costs about 1 µs a key: committing 200,000 new objects took 0.11 and 0.14 s without a base, which skips
it, and 0.32 and 0.44 s on `latest`. All times here are from one busy 32-core machine.

## What the rule replaced

- The client's check for a name that is both a file and a directory saw only the base, and only directory
  publishes and imports. The pass checks the merged manifest, so it is exact for every writer and under
  concurrency. The price is that the error now comes after the upload.
- `overwrite=False` merged the base as one more writer, and reported "both wrote key".
- The client refused a list of writers that omitted itself. The service now refuses one that omits any finished
  writer. Finishing does not change the dataset's revision, so that thousands of writers do not conflict; each
  therefore also writes its name to one key without reading it, and the commit is conditional on that key.

The service has more code than before, not less: about 360 lines, since no old guard compared versions.

## A wrong guess: retrying is enough

A commit that finds a newer version merges again. That had been harmless for fsspec's small commits. Now
every `--base latest` does it, and a mutex orders only the commits of one metadata node.

| 200,000 objects, while the other node commits one file in a loop | Commit time | Small commits meanwhile |
|---|---|---|
| Retry only ("Make a commit conflict when what it expects has changed") | 15.4 s: it ended only when the loop did | 174 |
| The loser reserves the next version for twice its merge time | 0.75 s | 9 |

Waiters time the reservation on their own clocks, so a dead holder delays them once, and no clocks are
compared. Sending each dataset's commits to one node would be less code, but each commit would then wait 1.5 s
for a failover while that node is paused.

The reservation's cost for small commits is within the noise. Eight threads on two nodes, in two alternating
rounds of three runs:

| | Commits a second | Slowest commit |
|---|---|---|
| Reservations of length 0 | 20.5 to 22.3, then 13.2 to 14.6 | 0.71 to 1.08 s |
| Reservations | 17.9 to 22.3, then 16.6 to 18.4 | 0.55 to 0.75 s |

Writing the reservation is itself an optimistic transaction. The first two versions of the starvation test
were wrong: one passed without reservations, because merging takes no simulated time, and one failed with them,
because it made a single catalog request slower than a whole competing commit.

## Evidence

`tests/python/test_serial_order.py` runs 120 operations a history, four at a time, each in its own process:
drafts with one and two writers, four forms of `tidepool publish`, fsspec appends, read-modify-writes,
transactions and moves, and `dcp.save` by URL and by `CheckpointWriter`. Meanwhile it pauses or kills metadata
nodes, and pauses writers, half of which it then kills. It searches for an order of the operations that agrees
with real time, contains every acknowledged one and no refused one, and yields exactly the stored versions.

Ten histories of five seeds all have one; in each, 51 to 84 operations succeeded and 21 to 47 conflicted.
With the comparison disabled, both mixes of operations have no serial order.

A save by URL is several commits, so it is not mixed with operations that replace the dataset: one of those
between two of its commits removes shards, and the load then fails with a missing file.
