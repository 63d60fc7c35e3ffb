# What the simulation and the fuzzers found

Each seed enables a random subset of 29 fault kinds, and half of the faults are timed to fall inside a
commit or delete, which otherwise lasts too briefly to be hit. A seed costs about one CPU second.

Reading pinned versions back is too weak a check, because caches keep serving a collected blob. The
oracle therefore looks at the source's disks whenever a reader closes a version. Three of the four pin
violations below were visible only that way.

| Commit | Seeds | Failing seeds | Cause |
|---|---|---|---|
| 7a254a7 | 400 | 83, 150 | A second recovery forgot the hosts that the first awaited, and collected a pinned version |
| | | 191, 264, 294 | Drafts were never collected after a wall-clock jump |
| 21ded33 | 2,400 | 2211 | A read took 5.85 s under cache faults. Not diagnosed |
| | | 1435 | A deleted version opened after a snapshot replaced the catalog |
| c016725 | 3,000 | 2197, 2717 | A snapshot that lacked only process pins went undetected while the source was unreachable |
| f912a05 | 10,000 | 5979 | A paused metadata node missed a recovery, the catalog was rolled back to its epoch, and it acknowledged a commit that the next recovery lost. Fixed in 425e49c |
| | | 8749 | An open 5 ms after a snapshot restore returned the previous version. Fixed as [catalog.md](catalog.md#an-open-between-the-rollback-and-the-check) describes |
| 425e49c | 6,000 | 5266 | The same symptom, again after a snapshot restore |
| | | 1281 | A read took 4.38 s with a slow cache disk and a trickling regional node. It was queued on a slow connection, which [is now hedged](failover-timeouts.md) |
| ebfdd0f | 3,400 | None | Three rollback bugs remained, which targeted tests [found later](catalog.md#an-open-between-the-rollback-and-the-check) |
| 9661089 | 2,000 | None | With a new fault that loses writes which no metadata node has seen |
| 449c881 | 10,000 | 8139 | A rollback 22 ms into the cluster's first start let two metadata nodes choose different cluster ids. Nothing was served, but `recover` refused the unused catalog. Fixed in a784783; the seed passes with that change alone |
| b301440 | 10,000 | None | Shortly before, seed 303 had shown that the blobs of a draft that a rollback lost were not collected |

Every safety violation involved the loss or rollback of the whole catalog. None returned a wrong byte.

After seed 1435 the fault itself was changed: it had replaced the catalog with no outage, which etcd
cannot do, and now includes 2 s of outage. Seed 8749 showed that the stale window remained. Since its
fix, the fault restarts the simulated members, and half of the time has no outage again.

The leak check first failed on all 200 seeds for reasons of its own: it counted permanent records as
blobs, and did not release the hosts that a recovery awaits, as an operator must.

## Fuzzing

Five minutes a target found one defect. The FlatBuffers verifier does not check the alignment of vectors
with 8-byte elements, so a crafted fetch request caused a misaligned load. The frame and flash index
targets repair checksums before parsing; otherwise nearly every mutation would stop at that check.

## Faults and checks

Publishers, readers and administrators run for at least 125 virtual seconds under a random subset of
these faults:

| Target | Faults |
|---|---|
| Processes | Kill, pause, power loss with lost unsynced writes, wall-clock jumps |
| Network | One-way and two-way partitions, trickling links, flipped bits |
| Cache disks | Corrupt, swapped, truncated or removed files; slow, failing or full disks |
| Source | Outage, power loss, full disk, an empty or old disk |
| Catalog | Delays, lost requests and replies, restarts, total loss, an old snapshot or old disks with and without an observable outage, the election of a lagging member, a takeover by a second cluster, also while every metadata node is partitioned from the source |

A run fails if:

- a pinned read fails, returns a wrong byte, or leaves an unverified byte in its buffer;
- a read takes over 4 s while only caches or metadata nodes have faults (with these manifests, a cold read makes up to
  three dependent fetches, each with a 1 s failover bound);
- an open misses an acknowledged version, or returns a deleted or uncommitted one;
- after a takeover, the first cluster lists stale versions, or the second deletes an inherited blob before its adoption;
- an adoption is refused for another reason than a late record without an index entry;
- the source lacks a blob of a pinned version, or an open through its pin gives `not_found`;
- after a final power loss of every machine, a version is not whole;
- after every version is deleted, collection leaves a blob.

With `--snapshots`, a training job runs under the same faults, and restarts beside its own earlier attempts. That run checks
the promises of snapshots, and that the job saves and restores with one node down.

`SerialOrderTest` runs appends to `latest`, deletions and recoveries under the same faults. It fails if a
refused or deleted append is visible, or a repeated attempt token publishes twice. It excuses only what a recovery on an old disk has discarded.
