# A catalog of 20,000 datasets

## Problem

With 2,000 datasets, the restart of one etcd follower blocked every request for 8 to 40 s, because the
whole catalog was compared with the source, one dataset after another, before any reply was used.
`pin list` and `gc` also made several requests for each dataset, and `gc` walked each version of a
`--base` chain from scratch.

## Changes

| Change | What it removes |
|---|---|
| A request verifies only its own dataset; the rest follows in the background | The wait. An open after a restart costs one listing of the source |
| A cached dataset stays valid in a new generation if its head is equal, and cold ones load 32 to a transaction | One etcd request for each dataset in that background pass |
| Periodic scans read only the heads that changed | Transferring 20,000 heads every 5 s |
| `pin list` scans the pins once | Two etcd requests for each dataset |
| `gc` lists all blobs once, and sweeps only where their digest differs from the marks | A comparison, a listing and two transactions for each dataset |
| The versions of a dataset share one manifest walk | Reading shared pages again |
| `recover` leaves datasets without records to that listing, and returns once the node serves | One listing for each dataset, and the requests for `recover` after `recover` |

A counter in the source that follows every commit would make the comparison constant. It was not built:
it needs another write in each commit, and the background pass is off the critical path. That pass still
lists every record after each restart.

## Measurements

`bench.catalog_growth`, on a machine with a load average of 70 to 190 on 32 cores. The request counts are
exact, and the times are upper bounds. The changes were measured together, except for the walk.

| 20,000 datasets, three rounds | Slowest open | Slowest publish | Target |
|---|---|---|---|
| No restart | 0.06 to 0.12 s | 0.27 to 0.38 s | |
| Crash of a follower | 0.06 to 0.17 s | 0.31 to 0.37 s | 1 s |
| Crash of the leader | 0.54 to 1.10 s | 0.66 to 1.26 s | 3 s |
| Rolling restart of etcd and the metadata nodes | 0.09 to 0.11 s | 0.33 to 0.50 s | 3 s |

`pin list` took 0.04 s, `ls` 0.20 s and `recover` 31 s, after which the first read took 0.03 s. At commit
059ee5d, `pin list` timed out after 30 s with 2,000 datasets on the same busy machine.

| Source requests of `gc` in a chain that adds 10 scattered keys a version | 300 versions | 1,000 versions |
|---|---|---|
| Commit 059ee5d | 64,645 | |
| Shared walk, with the cursor's read-ahead | 4,175 | 31,262 |
| Shared walk that loads only unvisited pages | 2,891 | 21,526 |
| Again on the same metadata node, without changes | | 3 |

The cursor's read-ahead was a wrong guess: it loaded the neighbours of each new page, which the walk then
skipped. What remains is one request for each stored page: in virtual time, a chain of 1,000 versions made
22,191 loads of 22,191 distinct pages. Each version of a longer chain writes more pages. A deletion still marks every other version of its dataset.

## A full etcd

I assumed that a NOSPACE alarm refuses only puts. Once the file exceeds the quota, etcd 3.4 refuses every
transaction, including those that only read, so a metadata node could not even start. The maintenance
therefore uses only the status, range, compaction and alarm calls, and also runs between epochs.

Deleting a version needs a put, so a catalog that is really full cannot be emptied. New drafts are refused
at 75% of the quota for that reason. Defragmentation runs only under the alarm, when etcd is unusable anyway,
because it blocks a member and older releases can corrupt one that is receiving a snapshot.

Removing the watermark exposed etcd issue 17780: a crash during the compaction of a revision that only
deleted keys lowers the revision. The watermark had always been the last write. Compaction now keeps the
latest revision. That was found by reading etcd's list of bugs, and not reproduced.

A stale read (etcd issue 20418) used to look like a rollback and stopped the cluster. It is now repeated as
a transaction that deletes an absent key, which passes through the Raft log. It is tested only on the
in-memory catalog.
