# The identity of the source

## Problem

Nothing tied a disk to the cluster except the epoch record, which one endpoint held and only a starting
metadata node read. A publisher with an unmounted directory got an acknowledgement, and retention then
freed the last good version. A source server on an old disk passed every check, because an old disk has
the right epoch and merely lacks records. An S3 store that ignored `If-None-Match` or the upload checksum
was trusted.

## Options

| Option | Why not |
|---|---|
| A fixed identity object | It finds an empty or foreign disk, but not an old one. It stays, to name the cause |
| One counter object that each change overwrites | A delayed write of another metadata node lowers it, which is a false alarm |
| Compare all records with the catalog | The work grows with the catalog, and a client cannot do it |
| Every node checks before it serves | 4,096 requests at each start, for bytes that checksums already prove |

**Chosen: a chain of stamps.** Each acknowledged change writes an empty object with a new name to every
endpoint, and then names it in the catalog. One HEAD request then proves the cluster, the epoch, the
endpoint's index and that the disk is current, and it needs no permission to list. Metadata nodes that race
need at most two attempts, because the successor of another node's stamp was written after their own call.

A reader checks only when a blob is missing, and only that blob's endpoint. It waits for 30 s, since a wrong disk is an outage
that an operator ends. Nodes check at a random time in an interval of 50 ms for each member: of 4,096 that
start together, about 200 check in the first 10 s. Each checks one endpoint; see [background work](background-work.md).

## Wrong guesses

- I wrote the new stamp and then checked the previous one, expecting that to catch any replacement. Seed 204
  of the simulation wrote the stamp to the old disk and checked the current one, which was then refused for
  ever. Retries make this likely, because a write waits out the very restart that swaps the disk. Checking
  before the write has the mirror flaw. The order is now: write, find the previous stamp, find the new one,
  and find the change's records. Passing that wrongly takes two separate replacements within one change.
- The identity first travelled in every heartbeat reply, which broke the bound on a mass restart's traffic. A
  node now asks for it when a check is due.
- Seed 132 showed that a mismatch reached an open as `conflict`. It is now retryable.

- The reader's wait was first `retry_timeout`, which is documented not to apply to reads. A chaos client that sets it to
  1 s failed a read while the disk was swapped.

## Stamps that expired

The first design deleted a stamp after 1,024 later ones, on the guess that a process checks one that is seconds
old. A draft keeps the stamp of its start, so after 1,300 commits of another job it could never upload and
reported an old disk. A reader that old reported real damage as retryable.

| Option | Why not |
|---|---|
| Delete no stamp | Two files on every endpoint for each commit, for ever: 128 with 64 endpoints |
| Keep the stamps that a version or an open draft names | Each cleanup reads the whole catalog and lists a stamp for each version on each endpoint. A client holds one stamp for all its versions, so it would depend on a version that it has closed |
| Ask the metadata service for a new stamp after a failed check | A pinned reader must work without that service |
| Accept any later stamp | Readers may not list, and a failed attempt leaves a later stamp on an old disk |
| One record that each cleanup overwrites | A delayed write lowers it to a deleted stamp |
| **A successor record for each 256 stamps** | Chosen |

These were compared on paper. Every 256th stamp is permanent. Before the stamps of an interval are deleted,
a record under the interval's number names a later permanent one. A check that misses its stamp reads that
record and looks for the named stamp: four requests instead of one. The record alone would prove nothing,
because it too can be written to an old disk; the stamp that it names was confirmed by the catalog. Nobody
has to know who depends on a stamp. An endpoint keeps two objects for 256 stamps, and at most 512 recent ones.

## The stamp of a version

Simulation seeds 1026, 1108, 4903 and 7739 replace the disk within 20 ms of a commit's acknowledgement. Reads of
that version failed as if its blobs were gone, where they should wait: an open carried the stamp that its
metadata node had last seen, which can precede another node's commit. The transaction that makes a version
visible now stores the stamp in its record, and a read plan carries the later of the two. A client keeps the
latest of its plans' stamps; before, the last open won. The four seeds had 14 violations together, and have none.

## Waiting for the slowest endpoint

A new stamp was written to all endpoints, then the previous one was found on all, then the new one. The order
matters only on each disk, so each endpoint now takes its three steps alone. With 62 endpoints of 20 ms (p99
100 ms), the slowest of 900 opens that create a named pin fell from 0.95 s to 0.60 s, in one simulated run each.
Three other runs of the new order gave 0.54 to 0.80 s.

## The audit of a commit

The identity does not catch a publisher that writes to a current copy of the source. The commit therefore
walks each fragment beside the merge, advances the stamp, and looks for every blob. It lists a directory
instead of sending a HEAD request for each blob. A 3 TB checkpoint has 190,000 blobs, which by calculation
is three pages in each of 64 directories.

4,096 writers, a source server with 20 ms of latency, on a machine with a load average above 200:

| Objects of a writer | Released: time, source requests | With the audit |
|---|---|---|
| 1 | 0.31 s, 4; 0.30 s, 4 | 0.61 s, 75; 0.56 s, 75 |
| 200 | 0.28 s, 3 | 2.11 s, 4,173 |

The cost is that the commit reads every leaf of the fragments, which the merge shares without reading.
With 2,442 objects a writer, 10 million in all, it took 5.6 s, 20,567 requests and 3.6 s of CPU. These runs
walked 64 fragments at a time; it is now 128.

## Probes

Each writing process probes for itself, so no protocol carries the result and a proxy that strips headers on
one host is noticed. The checksum probe is one refused PUT. Many stores ignore CRC-64/NVME, so `Content-MD5`
is tried before the store is refused. Reading each upload back would work everywhere, but a corrupt commit
record would already be permanent.

## NFS

The epoch fence looks up the same absent name after every change, which is the worst case for the negative
lookup cache. Opening a directory makes a Linux client revalidate it (close-to-open), so `DirectoryStore`
opens the key's ancestors after a failed lookup and looks again. The test models that cache; no real NFS
server was used.

## Key prefixes

S3 serves about 5,500 reads a second from a key range, and splits a range only after it has been busy. A
hash below the attempt's directory would start every checkpoint on one range again, so the shard precedes
the attempt. 64 shards allow 350,000 reads a second. 256 would quadruple the listing of an aborted draft.
This follows AWS's documentation, and was not measured on AWS.
