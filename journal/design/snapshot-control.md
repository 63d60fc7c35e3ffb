# How the metadata service decides on snapshots

## Problem

A snapshot of 131,072 ranks must become complete in one step, without an etcd write for each rank. Its ranks must agree on one state
to restore. Metadata nodes have no leader and no durable state, and any of them can pause or restart. etcd can be lost, or roll back
unnoticed. Faults may cost an older state, but never a mixed one.

## Decision

etcd has one record for each dataset's job. Everything else is soft state: each node sends its whole report to every metadata node, and
long-polls for the record. A metadata node that sees a condition hold changes the record by compare-and-swap. Nodes free pieces, and
ranks learn outcomes, only from the record.

| Part of `src/meta/snapshot` | Job |
|---|---|
| `ReportIndex` | Counters and per-part holders. A report costs its own size |
| `JobEditor` | Every change of the record, as a function of the record, the dataset and the index |
| `SurveyHolders` | Once an interval: repairs, replacement uploaders, live copies |
| `JobTracker` | The I/O around them. It runs the editor on the cached record first, and asks etcd only if that writes, so no condition exists twice |

## Races, and the options for each

The first design was reviewed against the fault model before any code ran. These are the changes. Each but the committer's
precedence has a test that forces it; the second has none of its own, because no step is left to interleave. Disabling the random ballot, the
fence by version, the abort at an offer, the confirmation, the need for a heard session and the read of the writers, all in one build, failed
the test of each.

| Race | First design | Built, and why |
|---|---|---|
| A dead job's upload commits while its successor restores something else | The commit waits while a later attempt restores, with a `committing` mark for commits in flight | An offer that does not continue the upload aborts its draft **in the record's transaction**. A commit already needs an open draft, so it needs no mark and never waits. If the version has its number, that version is offered instead |
| A paused metadata node begins the draft `step-100` of a dead attempt, and fences the successor's draft of that name | `BeginDraft`, then a compare-and-swap | The draft opens in the record's transaction too. No orphan draft can exist |
| etcd rolls back during a vote, so ballot 2 names two different offers, and ranks run with different states | Ballots count up by 1 | They grow by a random amount up to 2^20. A vote above the record's ballot proves a rollback, and starts a new ballot. A ballot from the wall clock was rejected, because correctness would depend on it |
| etcd is lost, and a job that was replaced long ago wakes and re-creates the record | Any running attempt re-creates it | A version's attempt token names its attempt and step, and the source keeps it. An attempt older than a version's is fenced. The same token orders versions among snapshots, and stops a second publish after a recovery |
| etcd is lost during a vote, and the ranks wait for ever | Only running attempts re-create the record | Restoring ones do too, with a new ballot |
| After a recovery, `is_uploaded` refers to a discarded draft | It only ever became true | It follows the report, and the commit checks the writers |
| A metadata node that reaches etcd but only some hosts aborts every upload that takes over 30 s | Each node aborts by its own view | Any node that sees a viable upload confirms it in the record every 5 s. An abort needs 30 intervals without a confirmation, in which the node heard some session |
| An uploader finishes and exits, and the metadata nodes restart | The upload stalls, and is aborted | A stall first reads the draft's writers from etcd |
| Every metadata node merges the same 131,072 fragments | All commit at once | The one that began the upload goes first, and the others follow after 2 s plus 0.2 ms a rank |
| A dead job has an unresolved part, so its node reports the rank for ever, and nothing expires | Expiry needs no reporting rank | Reports say whether a rank is attached |
| A restarted metadata node locates a part from the first report that arrives | It waited only for unknown parts | A test showed one holder of two. For four intervals after a start or pause, it waits for the snapshot's copy count |
| A metadata node lacks the origin's report, because TCP still backs off after a partition, and the replica's host is lost | Its answer was final, since an unlimited retryable error would delay every restore after a restart of the whole cluster | A model-run `./dev chaos` lost a snapshot with one of its two holders running. If a piece has no connected holder and the origin is unknown, the node refuses for 10 s, so the caller tries the others. A restore after a restart of the whole cluster falls back that much later |
| The service is down or overloaded for `metadata_timeout` after the join, or the rank's member list predates a holder | The rank rejected the snapshot, which freed it | `OpenPart` waits for the service, as the vote would, and refreshes the list if a holder is not in it |

An independent test on real clusters then found six more. The first design had ordered states only at the offer.

| Finding | Rule |
|---|---|
| A dead job's upload committed after `tidepool rollback`, and so undid it | The commit's transaction refuses an upload if another writer has published, or the latest version was deleted, since its draft began. A live job's save fails too, because nothing shows that a job is dead |
| An outdated job published over a successor that saves with `CheckpointWriter`, and so never joins | Another writer's checkpoint, published after the attempt began, fences it. The service cannot tell which of the two is outdated, so an outdated `CheckpointWriter` ends a successor that has no version yet |
| After `tidepool delete` of the latest version, the restart loaded the same save from its snapshot | That deletion abandons the earlier snapshots. Retention never deletes the latest version |
| After `recover`, the reports completed an old snapshot again, now ordered after a rollback | A re-created attempt completes no step that its ranks have seen resolved. Its durable saves fail if another writer's version is the latest and was published after the attempt began. That last comparison uses wall times. They also fail if the newest version is deleted, because a deletion has no time |
| Before the first version, any publisher could replace another's job and load its snapshot | Snapshots and the upload belong to the job's identity, like a draft |
| `ls` counted the copies of a node that had just restarted, so a rolling restart lost the snapshot | A session whose poll is cancelled has no live copies until its next request. Repairs still wait for silence, so a reset of connections moves no data |

## Cost at 131,072 ranks

`simulate_snapshot_control --hosts 16384 --metadata-nodes 1`: 8 ranks a host, 9 pieces a part, each copied to another host. One run, under
`perf record` on a machine with three times more runnable threads than cores. CPU time is that of the whole simulation, senders included, and
so bounds the metadata node's from above. Virtual time models no CPU time.

| Phase | etcd writes | CPU s |
|---|---|---|
| Join, one request a host | 1 | 3.6 |
| Vote | 1 | 3.2 |
| A snapshot, with one urgent report a host: the first, second and third | 1 each | 5.9, 6.8, 9.6 |
| The 30 s between two snapshots | 0 | 4.0 to 5.8 |

The peak resident size was 2.1 GiB. The index, the survey and the decoding of reports were 24% of the samples, without their share of
`malloc`'s 23%. One round of reports thus costs the metadata node's one thread some seconds, mostly in cache misses: a report repeats about 160
parts, of which half are unchanged. That fits a snapshot in 30 s only if a node is urgent once for all of its ranks. The next steps would be
reports that carry only changes, and parts in a vector by rank. No real cluster of this size has run.

## The benchmark

The harness's ranks use the public API. A state's content is keyed by its step, so a byte of another step is a mismatch. A failed read of a
snapshot is a rejection, and a wrong byte is still an error. A job that restores another dataset still reads its share of the snapshot,
or it could resume from a lost one. Snapshot memory is taken from the host's `memory_mib`: 8 times the mean part, because three generations of two
copies need 6, and parts are uneven.

## What remains possible

- A loss of etcd loses the complete snapshots, because nothing else proves their lineage. The running job's next one completes.
- After that loss, a replaced job can run again until a report of its successor arrives, if the successor has published no version.
  What it saves is whole, and older than anything that the successor saves.
- A launch that pauses before any of its ranks has joined looks like a new one when it wakes, and fences its successor. A [killed one](../bugs/killed-launch-fences-successor.md) cannot.
- A metadata node that has the origin's report, but not that of a repaired copy, omits that copy. After the loss of both first holders, that costs the snapshot.
- Two processes with one rank abandon the step. If the second appears after the completion, the part has no location.
