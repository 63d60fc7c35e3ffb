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
subtracted, one had a read of 1.15 s. The partition ended 0.59 s into that read. This is open.

Retention is modelled as a second step of each commit, which must precede the acknowledgement of that
commit or a later one. A single atomic step would be wrong: the deletion has its own source record.

## Mistakes in the harness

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
