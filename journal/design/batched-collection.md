# Collection in batches, concurrently

## Problem

With a source latency of 20 ms, collection freed 260 blobs/s. It deleted 16 blobs at a time, each after a HEAD request of its own, from
one serial listing and under one lock for all datasets. A 3 TB checkpoint has 229,376 blobs and took 15 minutes. A 600 TB dataset exceeds
`gc_memory`, and each of its 5 or 6 passes listed all 37.6 million blobs, while the node collected nothing else.

Collection is the only code that destroys data, so the condition for any change was that every check stays.

## The checks before a deletion

The first eight precede the sweep. Their code and order are unchanged. They run for one dataset at a time, and never relied on
the node's lock, because another metadata node could always run them at the same time.

| # | Check | Race that it closes | With batches and concurrency |
|--:|---|---|---|
| 1 | `ReadOwnership`, once for a collection | A restore is unfinished, or an endpoint is another cluster's | Now read before the wait for the dataset. Within an epoch ownership only grows, so an old value frees less. Marks and sweep still use the same value |
| 2 | Named pins, open drafts and two scans of the process pins, with the roster and the pin round | A reader holds the version, or held it before etcd lost its pin | Unchanged. Concurrent datasets share `CheckRound`, whose batcher answers a call only with a check that began after it |
| 3 | `CompareDataset` | The catalog was rolled back, and lacks a commit or pin | Unchanged |
| 4 | `CheckCollectionIsSafe` | A wrong disk; retention frees the last readable version | Unchanged, although it costs the size of the retained versions |
| 5 | The transaction to `kCollecting`, with `late_pin_count` and the generation | A pin or a restart of etcd follows the scan | Unchanged |
| 6 | The records and index entries, after `VerifyEpochIsCurrent` | A recovery or rollback returns a version without blobs; a takeover | Unchanged. On a full source, another dataset can take the space that one has made, as another node could. The loser frees nothing until the next collection |
| 7 | The stamp, with several endpoints | An old first endpoint lists the freed version | Unchanged |
| 8 | Complete marks of every other version | A shared blob; an unreadable manifest | See "Only the version's attempt" |
| 9 | For each page, `ReadState` **after** the listing, with an equal generation | An attempt began after the snapshot, or a rollback repeats its number | Each page still has its own read. Concurrent reads share a batch, which also begins after each call. No state passes between pages, so their order is irrelevant |
| 10 | For each blob: no open draft, a blob's name, unmarked in this pass, an owned attempt | Uploads in progress; imported originals; foreign blobs | The same predicates. A listing can only omit blobs from them |
| 11 | For each page, `CheckSource` | The listing came from another disk; a takeover of an endpoint | Still after each listing and before its deletions. A batch never spans pages |
| 12 | For each attempt to delete, the stamp of the key's endpoint | A retry reaches a server that restarted on a backup | Before each attempt of a batch, which has one endpoint's keys. See below |
| 13 | No symbolic link is followed; only an administrator deletes | A publisher's link or request | The single deletion is now a batch of one. The server checks each key's role |

**Check 12 is the only one that a batch would weaken.** It never excluded a disk swap between the HEAD request and the deletion, but that
exposed 16 blobs, and would now expose 16 batches.

- A directory or `tidepool source` therefore gets the stamp's key with the batch, and finds it on its own disk directly before **each**
  unlink, 16 at a time. That is stricter than before: a collector that pauses between check and request no longer matters.
- S3 has no such condition. The interval is as long as before, and occurs up to 1,000 times less often, but a swap inside it reaches up to
  1,000 blobs for each request in flight, not one. They are blobs that the current history has freed and the backup still references. The
  versions at risk are the same, and one lost blob already damages a version.
- A key in XML must not become another key. Keys with control characters or outer spaces are deleted separately, and `Content-MD5` covers the body.

## Changes

| Change | Why |
|---|---|
| `DeleteBlobs`: up to 1,000 keys a request, with a result for each. A retry has only the failed keys | One denied key must not keep the other 999. S3 reports those failures with status 200 |
| Keys that get `invalid_argument` are deleted separately | One rule covers a store without `DeleteObjects`, an earlier `tidepool source`, unusual keys, and `keep_deleted_versions = false`, which needs a listing for each key |
| A directory syncs each ancestor once a batch | It synced five for each blob |
| After one page, 16 of the 65 partitions are listed at a time | A small dataset still costs one request |
| A mark's hash starts with the blob's partition | Each pass lists only its partitions, so all passes list the dataset once. A collision of the remaining 57 bits only retains a blob |
| The manifest walk keeps 128 loads in flight, and visits pages as they arrive | It waited for the slowest of each 32 |
| A lock for each dataset, 8 datasets at a time, and background collections that overlap | The lock only avoids duplicate work. An entry of `draft_progress_` was held across a suspension, and is now copied |
| 16 mark sets, each with 1/64 of `gc_memory`, and a pool of the rest | Equal shares would give a large dataset 16 times the passes. A pool alone would make small datasets wait |
| `tidepool source` keeps 256 listing cursors with 2 million entries, not 8 with 8,192 | Without its cursor, each page reads a whole directory again. Beyond about 140 TB of one attempt on one server, that still happens |

### Only the version's attempt

If each version that a background collection frees references only its own attempt, as a checkpoint does, the sweep lists only those attempts.
Another version is then skipped in the marking if its manifest, once read completely, has referenced only its own, different attempt. It
could mark no listed blob, so the marks are as complete as before. The node remembers that answer by the manifest's hash, which no restore
can outdate. Every other version is marked as before, and `tidepool gc` always marks and lists everything.

A manifest that is lost after it was read no longer stops this sweep. It protected nothing: check 5 has already made the freed version unpinnable.

Rejected:

- **A flag in the version record.** It would save the one read, but an earlier release that rewrites the record drops it, and a wrong flag would destroy data.
- **Deleting by a manifest difference, without a listing.** It misses the blobs of lost merges, and replaces checks 9 and 11.
- **Remembering check 4.** A blob can be lost at any time. So after a deletion by *retention*, a collection still audits every retained version.
- **Skipping a large dataset in the first listing of `tidepool gc` with `start-after`.** MinIO can [end such a listing early](../bugs/minio-listing-drops-versions-in-recover.md).
  It lists the prefixes of all later names instead, some hundred requests.

## Measurements

`python -m bench.collection`, with one `tidepool source` at a median latency of 20 ms and a p99 of 100 ms. These are single runs on 32 cores with a
load average of 70 to 115, so they are lower bounds. An idle machine, S3 itself and the separate gain of each change were not measured.

| Build | Blobs | `tidepool gc` | Blobs/s |
|---|--:|--:|--:|
| Before | 4,096 | 15.9 s | 257 |
| After | 65,536 | 6.9 s | 9,529 |
| After | 229,376 | 21.7 s | 10,571 |

The blobs are empty files, and the manifests are small. Saving 18 TB every 5 minutes makes 4,600 blobs a second. By calculation, 128 loads read
4,700 manifest pages a second, so the audit of check 4 costs 28 s for each retained version of 131,072 pages. A collection that falls behind frees
several versions after one audit.

The simulation passed seeds 0 to 299. MinIO reported a denied key within a batch, and deleted the others.
