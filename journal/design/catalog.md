# The catalog protocol

## Problem

Publish, pin, release and delete must be linearizable per dataset on stateless metadata nodes. An
acknowledged change must survive the loss of all of etcd, and any process may pause for any time at
any step. Leases and grace periods are therefore unusable.

## Decisions

These were decided by working through the races, not by measurement.

| Question | Rejected | Chosen |
|---|---|---|
| Concurrency control | A leader with an etcd lease: a paused leader still needs a fence on every write, and a failover waits for the lease | Optimistic transactions on one head key per dataset |
| Process pins | Inside the dataset's records: two metadata nodes would conflict on every batch of opens | Separate keys, conditional on the head but not changing it |
| Durable copy | Source record first: a refused request could still take effect in a recovery. Catalog first: an observed change could be lost | Pending in the catalog, record in the source, final in the catalog. Commits, deletions, named pins and retention share this code |
| A record written late, after a recovery | Comparing it with the recovered catalog: a commit that was paused before its record looks like a lost version, but its blobs are already collected | A recovery copies the records to a new epoch directory |
| Attempts that begin during a sweep | Listing all attempt prefixes before the snapshot: one more pass, and memory per attempt | Attempt ids start with a sequence number, followed by 80 random bits |
| A pin handed to another process during the paged pin scan | A condition on the dataset's revision: a dataset that publishes often would never be collected | A counter in the deleted version's own record |
| Marks | A Bloom filter: it leaks the same blobs each time unless it is reseeded | Sorted 64-bit hashes, and more passes when they exceed `gc_memory` |

The unit tests hold one metadata node before and after each catalog and source operation in turn,
and run the conflicting request on the other node.

## What was wrong

All 51 of those tests passed on their first run, and the code still had these bugs.

| Found by | Bug | Fix |
|---|---|---|
| Cluster simulation, 3 of 401 seeds | **A pinned version was collected after a second recovery.** Hosts carried over by the first recovery counted as recorded in the new epoch, but that list is deleted when the last one reports | Only hosts seen in the epoch count as recorded |
| Reading that code again | An open waited at most 2 s for its host's record in the source, and 250 ms for the node's state file. I had preferred availability, which made a pin's safety depend on two timeouts | Both are required. A new host cannot open while the source refuses writes, and a client bypasses a node that cannot save |
| A unit test, after that fix | A host that one metadata node had recorded was new to the other, so a failover during a source outage failed its opens | The batches are repeated in the catalog |
| Cluster simulation, 3 of 401 seeds | Blobs were never collected. Abandoned drafts expired by the wall clock alone, which can jump back | They also expire by the monotonic clock |
| Cluster simulation | A rebooted node had lost its unsynced state file, so it could not vouch for its pins and blocked collection | A synced file of the machine's boot ids |
| History checker | One open created a named pin twice: it was released between the creation and the open by name | The open continues from the pin that it created. That was not enough: the loop ran in the node, which continued it after the client had bypassed the node and returned. It now runs in the client |
| History checker | A commit returned `conflict` although it was published: its duplicate had numbered the version but not yet made it visible. The unit tests always ran the duplicate to its end | The error counts only if no version exists |
| History checker | A release took effect, and its retry after a recovery returned `not_found` | A recovery restores tombstones too |
| History checker | A node that failed during an open kept that pin for as long as the process lived, although the client had opened without it | The client reports abandoned opens to the node, and keeps repeating the report, since the node can restart again |
| Cluster simulation, 1 of 6,500 seeds | **An acknowledged version was lost.** A metadata node missed a recovery, the catalog was then rolled back to that node's epoch, and it committed into the ended epoch's records | Between the source record and the final state, one request checks that no next epoch exists |
| Chaos run | **Partitioning one etcd member stopped the cluster until `recover`.** etcd treats a transaction with only conditions as serializable, so the lagging member returned an old revision, which looked like a restored snapshot. The in-memory catalog had no such behaviour | Every transaction contains a read |
| Real processes, 3 of 7 runs | `gc` failed with `conflict` when the watermark was replaced between the two requests of a `Get` | `Get` starts again |
| A direct test of etcd 3.4 | Its JSON gateway refuses replies above 4 MiB, which I had assumed to be unlimited. About 700 versions with 4 KiB roots would have made a dataset unreadable | Reads are paged at one revision |

## Restored snapshots

The watermark and the majority rule below were later replaced by the [roster](pin-roster.md).

A snapshot has the right cluster id and epoch. The first design detected it by a decreasing revision,
by the source's records, and by a watermark that trails the catalog into the source. In 2 of 3,000
seeds all three missed it, and a pinned version was collected: the snapshot lacked only process pins,
the source was unreachable, and the metadata nodes had lost their memory of the revision.

| Option | Cost |
|---|---|
| Write the watermark before acknowledging each open | The source's write latency in every open, and no opens during its outages |
| Await every host after each etcd outage or metadata restart | One dead host or one client without a node would block collection after every failover |
| **Ask etcd** | One status request. Each revision takes a Raft log entry, and a restore keeps the revision but starts a new log |

The last one is tested on real etcd, for a first and a second restore and for plain restarts. It
cannot see disks that were rolled back underneath etcd. For that case, hosts reported the revision and
age of each pin, and metadata nodes checked the source in the background after an outage of 1 s or
more. Two wrong results remained, in about 1 of 10,000 seeds.

### An open between the rollback and the check

| Option | Why not |
|---|---|
| Read the source in every open | Its latency in every open, and no opens while it is stopped |
| Wait for the check after an observed outage | A paused metadata node observes nothing, and etcd restarts in less than the 1 s threshold |
| Compare Raft terms | Old disks have an old term, and the next election can reach the same number again |
| **Identify the etcd process behind each new connection** | Chosen. It costs one `/metrics` request (146 KB, 10 to 29 ms) when the connection pool grows |

No connection survives a restart, so the rule needs no clock. A change of term and an outage of 5 s
count too. The check withholds catalog replies rather than client replies, because a commit would
otherwise write its record to the source on the strength of an outdated catalog.

Rolling back to every step of a commit showed that waiting alone is not enough. The check accepted a
catalog that had lost only the last step, in which the acknowledged version is still pending and
invisible. It now completes those changes first. Reading it again showed that only the watermark kept
a collected draft from coming back and committing without its blobs, and a delayed write can lower
the watermark. Such drafts now have a record.

That version passed 3,400 seeds and was still wrong in three ways. Each was found by reasoning about
what a metadata node has cached, and confirmed by a test that failed.

| Bug | Fix |
|---|---|
| A rollback reuses revisions, so a cached dataset passed its transaction's condition and a deleted version opened | The head holds a hash of the dataset's history, and the condition compares it |
| A node that had cached the pending state pinned the old version before the check completed the commit. The withheld reply was then delivered | Reads are repeated after the check, and a cached state with pending changes is read again before a write |
| A node without its state file synchronized before the pin round below had started, and then vouched for pins that it did not know | The catalog counts as complete only after the processes of the current generation were checked |

At first every timed-out attempt started a check too. In a chaos run with TLS at a load average near
200, the service then stalled for 90 s without a fault. The logs show only cancelled requests, so the
cause is inferred: each timeout closed a connection, whose replacement cost a handshake, an
identification and a check, and one fast reply reset the timeout to its minimum. Timed-out requests
now keep their connection and start no check, and the timeout decays with a half-life of 2 s.

Records are permanent, and requests now wait for their listing. It therefore skips the versions that
the catalog has collected. Skipping the whole check while a majority of etcd keeps running would make
failovers independent of the source, but one member on an old disk can also decide an election.

### A lost pin whose holder cannot report

A power loss with old disks and one with current disks look the same, unless the holder left evidence
outside etcd before its open returned. Either opens write to the source, or collection waits.

| Option | Cost |
|---|---|
| A source write before each open returns | No open while the source is full or stopped |
| A report from every known host after each deletion | One dead host, or one client that ever ran without a node, stops all collection for good |
| Await every host after each etcd outage or metadata restart | An operator after every failover |
| **Await every host after a majority of etcd restarts** | An operator after a power loss, if a host is dead or has no node. Only versions that existed then wait |

The catalog lists the etcd processes that have its whole history, so a metadata node that has just
started reaches the same verdict as one that watched. A rollback can only remove entries from that
list. Hosts then register their pins again, as after a recovery, which replaced the reports of
revisions and ages. It can undo an operator's release of a live reader's pin, which errs on the safe
side. Round ids are random, because a second rollback to the same disks would repeat a number.

### A released pin that a rollback brings back

A node adopted every unknown group of its earlier processes, and ignored extra holders in a group that
it knew. Releasing all unknown groups would drop live pins when the node's own state file is old. The
file now records up to which number it knows the groups of each process. The node releases those, and
adopts later ones.

## Drafts that a rollback lost

A sweep retained every attempt whose number exceeded its snapshot's count. An undetected rollback lowers
that count, so the blobs of a lost draft stayed until the dataset's next draft. One of 600 simulation
seeds showed it. The sweep now reads the count again after each page of the listing. A blob exists only
after its attempt has begun, so an attempt above that count is lost. Raising the count in the catalog
instead would have needed a write and a second collection.

## The steps of a publish, and a crash after each

| Step | Stored in | After a crash here |
|---|---|---|
| 1. Begin the attempt | Catalog | The draft is abandoned and later collected |
| 2. Each writer uploads blobs and a manifest fragment | Source | The same |
| 3. Each writer finishes | Catalog | Any process with the draft's handle can still commit |
| 4. The commit merges the fragments, and checks for conflicts | Source | A retry merges again |
| 5. The version gets its number, if the draft is still open and the version that it changes has passed step 7 | Catalog | Any metadata node does steps 6 and 7 within seconds |
| 6. The commit record is written | Source | The same; the version also survives the loss of the catalog |
| 7. The version becomes visible and is acknowledged | Catalog | A retry returns the same number |

## How each mismatch with the source is detected

| Catalog | Detected by |
|---|---|
| Empty, another cluster's, or from before a recovery | Its cluster id and epoch differ from the source's. Every transaction is conditional on them |
| Restored with `etcdctl snapshot restore` | A restore starts a new Raft log, so etcd's revision exceeds its log index by more than at the start of the epoch |
| Old disks that lack a commit, deletion, named pin or collection | The source has a record that the catalog lacks. If only the change's last step is lost, it is completed |
| Old disks that lack only process pins or open drafts | A running metadata node sees etcd's revision decrease. Otherwise the catalog stays in use: the pin round restores the pins, and the drafts' writers get `conflict` |

etcd can lose writes only by restarting. A metadata node identifies the process behind each new
connection, by `process_start_time_seconds` in the member's `/metrics`. After a new process, an
election or an outage, it compares the catalog with the source in the background. Until that
ends, the first request for a dataset compares that dataset, and needs a source that answers reads. The
comparison also precedes each collection. If the source ran on an old disk too, it is repeated within seconds of the current disk's return.
