# Importing 600 TB, and adding to it

## Problem

One `import` used one core. Every shard listed the whole prefix, `--base` stored unchanged objects again, the resume file of an import in
place would have had 1.2 TB, and new files could not go below a key prefix. The cores are in [upload-pipeline](upload-pipeline.md).

## Unchanged objects

| Option | Verdict |
|---|---|
| Record each copy's original and its ETag in the manifest | Would skip the read, but changes the stored format |
| Trust an equal size and an older modification time | A guess: `cp -p` and writes through a mapping defeat it |
| Compare the content, as `publish --base` does | Chosen for copies. It reads everything and stores nothing |
| Compare the version id or ETag that a reference in place already holds | Chosen for buckets. Every read is bound to that value anyway |

A repeated import therefore still costs the location's size, or one request for each object. The daily append is `--prefix` on the new
directory, which lists and reads nothing else.

## The resume file

A record of an object in place held its sector checksums: 0.195% of the data, where the manual said 0.05%. The draft stores the same table, so an
attempt that can be rejoined logs only its position, as for a copy. A 16 MiB object's record falls from 32 KiB to under 1 KiB. The cost is that
such a record serves only its attempt, and is written only after a flush. Without `--attempt` nothing can resume the draft, so the checksums
are still logged. The log's index takes about 64 bytes of memory for each object of a shard.

## Dividing the listing

| Option | Verdict |
|---|---|
| Find split keys by probes with `start-after` | Not built. The probes do not reveal how many keys lie between them, and an unbalanced import costs hours where the listing costs 9 minutes. MinIO can also end such a listing early |
| Choose the depth automatically | Not built, for the same imbalance |
| `--shard-depth`: list with a delimiter, and give out the directories in turn | Chosen for buckets, and [removed for directories](../bugs/shard-depth-import-omits-files.md). The listing's hash covers their sequence, so the commit still detects an absent or different shard |
| `--shard-boundaries`: the user names the ends of ranges, which are given out in turn | Chosen for a flat prefix. The user knows the names' pattern, and any ascending names cover every key, so a wrong guess costs only balance |

A range is listed with a delimiter. With `start-after`, that lost no entry on MinIO in 75 combinations of start and page size, among names such as `a/`, `a-b/` and `a.b`.
A range costs its own pages, and at most one page of its successor.

## `verify`

Shards by a hash of the key would each list the whole manifest and read every packed chunk. A shard is therefore a key range, which it
finds from the subtree totals with one page for each level. A damaged page at a bound belongs to both neighbors.

One process received and checked every chunk on its read engine's thread. Large chunks now go through the transfer threads and a worker, and the engine reads only
what failed there, to name the cause. 2 GiB took 0.48 s for 1.9 CPU s of the client, on a busy machine. Several clients in one process would have
needed a merge of their reports, and would not divide a single large object.

## What limits the cores

Larger inputs in tmpfs, with TLS, at a raised priority on 32 cores with a load average of about 140. The files of the 32 GiB are hard links to 2 GiB. The semaphore is the prototype of
[worker-wake-ups](worker-wake-ups.md), and each later row keeps the changes above it. The other changes were only experiments.

| Command | Change | GiB/s | Cores of the client | Evidence of the limit |
|---|---|--:|--:|---|
| `import` in place, 32 GiB, three runs | Condition variable | 3.8 to 4.1 | 2.6 to 2.8 | The event loop is blocked for two thirds of the time, and 27 of 32 workers are idle |
| | Semaphore | 17.7 to 22.4 | 13.5 to 17.0 | The loop runs or is runnable 76 to 80% of the time, and threads wait for 7 to 11 more cores |
| `verify` in place, 32 GiB, three runs | Condition variable | 6.9 to 11.2 | 4.0 to 5.5 | |
| | Semaphore | 12.4 to 16.2 | 6.9 to 7.1 | It has 8 workers, all busy. Only a draft raises their number to `upload_threads` |
| | 32 workers | 18.7 to 21.6 | 9.9 to 11.4 | The loop runs 74 to 78% of the time, and waits for a core for another 12 to 17% |
| `verify` from `tidepool source`, 24 GiB, two runs | Condition variable | 6.2, 6.8 | 5.3, 5.8 | |
| | Semaphore, 32 workers | 7.3, 8.1 | 6.2, 6.6 | The server has 8 event loops, and its busiest thread runs or is runnable 91% of the time |
| | The server's `thread_count = 32` | 12.0, 12.4 | 9.4, 9.8 | The server uses 12.6 more cores, and the client's threads wait for 17 |
| `import` as a copy, 6 GiB, one run | Condition variable | 2.3 | 3.2 | |
| | Semaphore, 32 workers | 3.2 | 4.2 | `upload_buffer` holds 8 parts, so only 8 or 9 transfer threads work |
| | `upload_buffer = "1GiB"` | 3.8 | 6.0 | All 32 work |
| | The server's `thread_count = 32` | 4.9 | 7.3 | The client's threads wait for 13 more cores |

A GiB costs the client only 0.5 to 1.6 CPU s, so filling 32 cores would take 20 to 60 GiB/s. The one event loop dispatches each MiB, and its CPU time would limit work in place to about 28 GiB/s for `verify` and 37 for `import` (extrapolated).
Shards each have their own loop. No run had an idle machine.
