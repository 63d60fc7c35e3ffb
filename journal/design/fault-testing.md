# Checking the promises on real processes

## Problem

The simulation replays exactly, but its catalog, disks and network are models written by the authors of
the code. A wrong belief about etcd or TCP passes there. We needed a check that knows only the public
interfaces and the documentation, and that runs on real processes.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where to judge | Offline, from a history. Every interface, scenario and machine layout shares one checker | Assertions in the workers: a worker cannot know whether `not_found` was correct |
| Expected bytes | Regenerated from the attempt id and key; the history has only digests | Tidepool's checksums, which are under test |
| Linearizability | A sweep over time with a set of configurations, about 90 lines | Rules such as "no open after a delete", which miss the pin bugs below |
| Unknown outcomes | Optional calls. Retries are interchangeable, configurations that used more of them are dropped, and a pin creation expires after the last response that could depend on it | Unpruned, each one doubles the search for the rest of the run. `test_search.py` compares the pruning with enumeration |
| Faults | Signals, nftables and tc in the benchmark's namespaces; a tmpfs for each machine, which can be filled | Failpoints in the product. The C++ tests force exact steps instead |
| A busy machine | Subtract the run-queue delay of the reader and the source. The load average was 60 to 250 on 32 cores | A wider bound: 10 of the first 11 real violations were between 1.1 and 1.4 s |

Caches hide a lost blob, and so does a deletion. Readers therefore hold a version before their first
read, and every version is verified in the source before it is deleted.

## Bugs found

No run returned a wrong byte, failed a pinned read or lost an acknowledged version.

| Symptom | Cause | Frequency |
|---|---|---|
| A 3.5 s partition of one etcd member made the cluster demand `recover`: "revision decreased from 4040 to 3863" | etcd answers a transaction that has only comparisons from a member's local, stale state | 1 of 10 runs |
| `gc` failed with `conflict` without any fault | A record read was a size query plus a conditional GET, and raced with the watermark's overwrite | 5 of 10 runs |
| A commit raised `conflict` although its version was published | A duplicate of the request was still rolling the commit forward | 1 of 10 runs |
| An open with a pin name created the pin again after its release | Three causes in turn: the open's retry loop, a fallback to `latest`, and a duplicate that ran in the node after the open had returned. The client now creates the pin and then opens by number | 3 of 10 runs, then 1 of 20 |
| A release returned `not_found` although it took effect | `recover` dropped the tombstone that recognizes a retry | 1 of 5 recovery runs |
| Fetches of up to 1.78 s with a regional node cut off from the source, or with flapping nodes | Brief signs of life postponed the failover | 11 reads in 8 runs with cache faults only |
| Three reads on three hosts ended together after up to 1.17 s | One live source connection counted as evidence for requests on dead ones | 1 of 8 such runs |
| 5-byte reads took up to 1.3 s with 12 hosts | A flapping node restarted the client's failover timeout between its pauses | 2 of 4 runs; none of 16 with 4 hosts |
| A process pin outlived `close()` until the process exited | The node completed an open that the client had abandoned for a direct one. The first fix kept the abandoned ids in the node's memory, so a second restart still leaked | 3 of 4 herd runs, then 6 of 8 focused runs |
| A released process pin returns after `recover` | Probably two: a node registers again a pin that its client released directly, and an old etcd disk still holds it | 4 of 20 runs |

Commit ca5996d makes a recovery drop the old process pins, and reports a pin that was closed past a
paused node to that node. Pins then leaked in 1 of 20 seeds instead of 4; that seed passed at 0391567,
after the work on etcd restarts.

The mixed campaign of 20 seeds showed no failover violation, although the bug was present. Drawing from
only a few faults makes their overlaps frequent, so the campaign now includes such runs.

## Wider coverage

A comparison of the documented promises with the history showed what no run exercised: TLS, a plain S3
source, retention, dead source connections, rollbacks that nobody observes, and relay trees, which need
8 hosts. The old checks passed on 4 of 4 seeds at 0391567. The new ones found these:

| Symptom | Cause | Frequency |
|---|---|---|
| Four versions were listed after a commit with a retention of three | Another request had made the version visible, so the reply preceded the deletion | Most runs |
| The same after `recover`, until the next commit | The recovery restored the setting without applying it | 2 of 20 seeds |
| With TLS, the metadata service stalled for 90 s without a fault | Inferred, not proven: each etcd timeout closed a connection and started a verification, which caused more timeouts. It has not recurred since 95db2c7, but we had not reproduced it before either | 1 run, at a load average of 200 |
| Reads of 1.7 and 2.0 s from healthy caches | Another thread dropped a version whose pin could not be released. Its destructor waited with the GIL | 2 runs |
| Collection waited forever for a running node | A pin round began within seconds of the node's first start, so it never counted its pins as complete | 1 of 20 seeds, twice |
| 1 MiB reads took up to 1.24 s when every other node was cut off from the source | A request that was queued in the host's node reported the progress of other requests | 2 of 20 seeds |
| `gc` fails with `permission_denied` on MinIO after a clock jump of a day | S3 refuses such signatures. This is now a documented limit, and clocks jump by 10 minutes with MinIO | 2 of 2 runs |

Commit 80b5f7a limits a queued request's progress to that of its own job, and the 20 mixed seeds then
passed. Seven runs of only the restore scenarios still showed 1.12 and 1.32 s in one, because a
read's [timeout restarted](failover-timeouts.md) when it left the queue. After commit e249543, seven
runs at a load average above 300 passed. Of eight more at 60 to 90, where less scheduling delay is
subtracted, one had a read of 1.15 s. The partition ended 0.59 s into that read. After commit 128f3df,
seed 7 passed seven runs, and then failed 5 of 11 with up to 1.42 s. The cause was the
[pacing of reads](failover-timeouts.md). Since c0ecc11 it has passed 16 runs, with at most 0.95 s.

Retention is modelled as a second step of each commit, which must precede the acknowledgement of that
commit or a later one. A single atomic step would be wrong: the deletion has its own source record.

## Overloads

Fairness and recovery under a tenfold overload were checked only in the simulator, where every reader had
a source client of its own. On real processes, jobs share a node's. Closed-loop readers cannot offer ten
times the source's rate, because they slow down with it, so the new readers start reads on a schedule.
Their buffers are untouched mappings, which leaves only the library's memory in the resident size.

Memory and errors were within their limits from the start. Fairness under status 503 was not:

| Code | Worst latency of the low-rate job | Longest time of a background client without a completed read |
|---|---|---|
| Before these fixes | 62 s (1 run) | 38 to 49 s (4 runs) |
| 68099bd: an adaptive concurrency limit for each job | 18 and 20 s | 22 to 43 s (4 runs) |
| 7a36b29 and eab1302: a fair queue serves the job that holds the least | 2.8 to 3.9 s (3 runs) | 16 to 19 s |

The first rule was 30 s without a completed read, for every client. It found the bug, but it was wrong:
eight readers of up to 2 MiB share one job's fifth of 1 MiB/s, and a run without any 503 reached 45 s.
The low-rate job separates starvation from queueing, because it never exceeds its share. The background
limit was raised to 60 s, and is back at 30 s since the fix below, with which the runs meet it.

That conclusion was only partly right. The 45 s came from a run with a full disk, in which the high-rate job
also got only one read a second. Later runs of that scenario left a high-rate reader without a read for 32 and
39 s. The source server charged its rate for uploads that it then refused. Since b301440, five overloads
have passed, and their longest background wait is 20 s, which meets the first rule too.

| Observation | Cause |
|---|---|
| The request rate after the recovery was 1.5 to 1.8 times that before | Our tests saturated the cores during the first window. A run without an overload has 155 to 210 requests a second, like the second window |
| With MinIO, the backlog took 22 to 27 s to drain, which broke the latency rule in 3 runs | MinIO was short of CPU beside other runs. Alone it uses its two cores fully and needs 8 s |
| With MinIO, the low-rate job waited 10, 12 and 17 s | Presumably packet loss: the limit is a drop-tail link, and no queue knows the jobs. This is a documented limit |
| After an overload of 300 s, the backlog took 37 s, and a reader had grown by 62 MiB | The readers had started 6,000 reads each. Nodes stayed at 24 MiB above their cache |

## Mistakes in the harness

- **Generating an object inside its draft.** On oversubscribed cores, 128 MiB took longer than the 6 s
  `draft_timeout`, and so did every retry. Content is now generated before the draft begins.
- **Races found by reading.** SIGTERM could reach a restarted worker before it had a handler. Two injected
  violations relied on a background read and on one collection. A benchmark test expected a restart
  within ten steps of its trigger.
- **The cleanup released every awaited host**, which hid the running node that was awaited forever. It
  now releases only `direct:` hosts.
- **A machine-wide stall.** At a load average above 300, five concurrent runs recorded no scheduling
  sample for 12 to 23 s, and three reported slow reads. The run-queue delay explained only 66 to 91% of
  those reads. Conversely, a high load makes the subtraction generous and can hide a real violation.
- **libfaketime.** A metadata node hung after a clock jump. The suspected cause was that the library also
  shifts absolute `timerfd` deadlines. The hang did not recur with a 25-line replacement that shifts only
  `CLOCK_REALTIME`.
- **An empty S3 listing** was reported as wrong content. It is how S3 reports a missing prefix, and the
  version had been deleted. It now counts as `not_found`, which is valid only after a deletion.
- **Workers ignored SIGTERM** after a pause. Python runs handlers on the main thread, which was blocked
  without a timeout.

## What the checker tests

| Promise | A run fails if |
|---|---|
| `exact_bytes` | A read's length or SHA-256 differs from the publisher's; a released buffer changes; damage in the source gives no checksum error |
| `durable_publish` | `tidepool verify` finds damage; two attempts share a number; a retry publishes twice; a fenced or refused attempt becomes visible |
| `pin_isolation` | A listing differs from the version's objects; a pinned read fails after the deletion |
| `bounded_failover` | A read fails, or exceeds the bound |
| `backpressure` | A read is refused; an error is neither retryable nor documented; a call never returns; an overload rule is broken |
| `linearizability` | No sequential order explains the responses, which includes any lost or resurrected version or pin |
| `reclamation` | A pin or a blob outlives its last use by a minute, with a short `draft_timeout` and repeated `tidepool gc` |

A client cannot observe progress, so the checker limits the duration of a whole read of up to 2 MiB: 1.1 s for each of its
sequential fetches, including the transfer. Its manifests are small, so it counts two for a process's first read of an object, and four through the gateway
or a mount. It subtracts the time that the reader and the source waited for a CPU, which makes it lenient on a saturated machine.
It skips reads during which the reader was paused or had no healthy source, and S3 reads during a metadata fault.

| Faults | `--fault` group | C++ tests |
|---|---|---|
| Any cache nodes are killed, paused or flap. Their flash is corrupt, swapped, truncated or full | `nodes` | `FailoverBoundTest` |
| Links trickle, or drop packets in one or both directions. Connections die silently | `network` | `FailoverTest`, `DeadConnectionTest` |
| An owner fails in mid-transfer, member lists disagree, a source blob is corrupt | `reads` | `FailoverTest` |
| Up to half of the relays of a restore fail, or lose the source | `herds` | `HerdTest`, `IsolatedRelayTest` |
| Metadata nodes or etcd members are killed or paused. Clocks jump. The source is stopped, saturated, short of CPU or full | `services`, `overloads` | `BackpressureTest` |
| Readers and writers are killed or paused | `clients` | |
| A writer or every server crashes at any step of a commit, an acknowledgement is lost, a base is deleted | `publishes` | `CommitFaultTest` |
| A job that takes snapshots is killed or paused, loses every copy of a piece, or has hosts partitioned | `snapshots` | The simulation |
| Commits on `latest` race deletions and recoveries, and are repeated | `appends` | `SerialOrderTest`, `LateDuplicateTest` |
| A pin races a deletion, its reader is cut off, its node restarts without state, a collector pauses | `pins` | `PinRaceTest`, `CollectorRaceTest`, `SharedPinTest` |
| Some or all etcd disks are empty or old. A second cluster recovers from the same source | `catalog` | `RecoveryTest`, `RollbackTest`, `TwoClusterTest`, `SourceLeaseTest`, `LostPinTest` |
| The source restarts on an empty or old disk. A publisher writes to a copy of it | `sources` | `SourceIdentityTest` |
| Any or all machines lose power | On separate machines | The simulation |

The tests in `tests/chaos` show that the checker reports a violation of each promise, both in an edited history and in a
sabotaged run (`--fault violations`). They also run the faults with `--ignore-latency`, which checks no time or rate.

## When the snapshot job is stopped

The job that takes snapshots is stopped during overloads, and where its catalog writes would reveal a rollback that must stay undetected.

The promises that the checker does not cover have these tests:

| Promise | Tests in `tests/` |
|---|---|
| A commit conflicts if what it expects has changed. Concurrent writers of every interface have a serial order, also with delayed commits and faults | `python/client/test_conflicts.py`, `python/programs/test_serial_order.py` |
| A failed fsspec write commits nothing, a failed commit raises, and no checkpoint mixes two saves | `python/fsspec/test_fsspec_*.py`, `python/checkpoints/test_checkpoints.py` |
| A loader yields each sample once an epoch over all ranks, apart from the remainder that `drop_last` omits, and resumes with exactly the remaining ones. In a mixture, this holds for each dataset's own epochs | `python/frameworks/`, `python/loading/test_dataset*.py`, `test_loader_calls.py`, `test_mixture.py` |
| A forked or unpickled version reads the same content or fails. If it shares its original's pin, it needs no metadata service | `python/client/test_processes.py`, `test_metadata_outage.py` |
| No download or directory copy through the gateway's `latest` mixes versions | `gateway/` |
| An imported object whose original changes never gives the new bytes | `cluster/publishing/test_import.py` |
| A client never reads another cluster's versions | `cluster/security/test_cluster_identity.py` |
| Every listener enforces roles, and the metadata service grants | `cluster/security/test_security.py`, `test_grants.py` |
