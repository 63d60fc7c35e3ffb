# Starting, saving and restarting 131,072 ranks

## Problem

Joins, opens, pins, votes and uploads each had a benchmark, but a restart runs them together on the one thread of each metadata node.
`bench.whole_job` does that. Its first run at 16,384 hosts needed 22 s for a restart, against a goal of 10 s.
[The measurements](../measurements/whole-job.md) have the phases. The next table has single runs on a busy machine, so CPU time is the reliable column.

## Changes

Each row includes those above it. The values are a metadata node's CPU seconds, without TLS.

| Change | Start | Later snapshot | Restart | Durable save; its commit, wall s |
|---|--:|--:|--:|--:|
| Before | 9.4 | 8.0 | 19.1 | 77; 30 |
| Pin cache and concurrent range reads | 9.9 | 9.7 | 28.6 | 55; 13 |
| Fewer pings; writers without a read; 16 transactions in flight | 6.9 | 6.6 | 17.0 | Not run |
| Report sections, and one holder of a part instead of nine | 6.4 | 1.9 | 8.7 | 42; 13 |

The second row's restart collapsed into timeouts, as described below. The last row mixes a change of the protocol with one of the workload:
the simulated hosts followed the new placement, which has 16 entries a snapshot in each report instead of 80. The two were not isolated.

**Pin cache.** Each node reconciles its pins every few heartbeats, and any write to etcd made the metadata node read all pins again. `PinGroupCache` reads
each page of its copy with `min_mod_revision`. That hides deletions, but etcd also returns the range's key count, which equals the size of the cached and the
changed keys together exactly if there is none. A change log like that of the members would add a write to every open. A watch needs a stream
through the JSON gateway, and a rule for each way in which it can break. Collection does not use the cache.

**Concurrent range reads.** etcd counts the whole range of every page, so a scan was quadratic. `Catalog::ReadRange` splits the rest of a range at the
prefixes of the page that it has just read, which needs no knowledge of the keys.

**Pings.** A waiting call pinged after 375 ms and probed the source after 1 s. With 16,384 hosts waiting, that load grows with the time that the
server is late. A ping's reply now has the heartbeat interval: a third of it is the least silence before a ping and the least timeout, and all of it precedes a probe.
The cost is that a paused metadata node is left after 5.3 s at 16,384 hosts instead of 1.4 s (calculated). A dead one resets its connections.

**Writers.** A batch of 120 finished writers also writes their shared key, so its last writer needed a second read and write. Batches now have 119, and no read.

**Report sections.** A report was replaced whole, so a vote made each metadata node index all parts again. The parts of each snapshot are now a section with
a change number, and are sent and decoded only if the node lacks them. If it lacks one that a request omits, the session sends everything.

**Timeouts of etcd.** Timers fire at once, while a reply waits behind thousands of ready sockets, so a busy metadata node timed out on an etcd that logged no slow request. Each such
failure starts a generation, which reloads the pins. An attempt's time is now counted in checks that pass through the sockets' queue. The two runs whose logs were read afterwards had no such timeout,
but the stalls of a starved node remain. No test forces it, because the simulator's sockets have no queue.

**Recovery by a field.** A client ended its retries at an error that ended with "run `tidepool recover`". A new error code would be final for a client of 1f1213b, so
the client asks for `ClusterIdentity::needs_recovery` during its backoff. The first version ended the call at the first such answer, and failed `recover` itself
and calls whose error was older than the answer. It now needs that answer before and after a failed attempt.

## Repeated requests

A metadata node serves its ready sockets in order, so with thousands of hosts each step of a request waited for a whole pass over them. Every fixed timeout then expired,
and a count of the failed attempts by their error showed four loops. [The measurements](../measurements/whole-job.md#slow-metadata-nodes) separate the callers' changes from the server's, but not each row.

| Loop | Change |
|---|---|
| A call left a silent server for an equally slow one, and cancelled the ping that would have told it the cluster's size | A bounded call leaves only if another server answers first. A node takes the interval from its heartbeats |
| A node's open ended after 10 s. Each rank then opened directly, with its own connections, member list and roster entry | Above 2,048 nodes, an attempt continues until its server is silent for four intervals, and a rank waits for its node |
| Heartbeats and polls had a margin of 2 s, and source probes 1 s, at any size | Their timeouts are multiples of the interval, and unchanged in a small cluster |
| The server's requests to etcd timed out behind its clients' sockets | Outgoing connections have an epoll instance of their own, which every turn polls |

The callers' changes alone removed nine tenths of the failed opens, and the start still did not finish: the last loop was as important.
A profile of a first join showed mostly copies of the roster, so background activations now share one write in each period of 250 ms for each 1,024 sessions. The join went from 20 CPU s to 7.
No message changed. The tests force the first two loops and the order of the sockets. None covers the new multiples or the period.

Joining a repeated open to its first attempt was not built: the repetition usually goes to the other server, and the direct opens were different requests.

## Periodic requests

The slowdown was still more than proportional, and I first suspected further retries. But heartbeats, polls and reconciliations take about 0.3 cores however slow the node is,
so with a share *s* of a core, a restart takes its own CPU time divided by *s* - 0.3. That predicts the earlier run at half a core: 8 CPU s, plus 0.27 for each of its 79 s, are its 29.

All of them recur with the heartbeat interval. Above 2,048 nodes, the interval is now at least 16 times the wait in the thread's queue, up to its limit of 16 s. A worker's empty job measures that wait.
A scan of the pins, which in a restart reads all of them again, may now be deferred for two intervals instead of 5 s.

| 8,192 hosts with TLS; 0.4 cores | Start, s (CPU s) | Restart |
|---|--:|--:|
| Before | 26.2 (9.4) | 45.5 (17.3), with repeated opens |
| Both changes, beside the row above | 18.7 (6.6) | 22.9 (8.3) |
| Only the deferred scan | 27.3 (8.0) | Unfinished after about 55 s |
| Both changes, beside the row above | 16.4 (4.9) | 16.5 (5.0) |

So the deferred scan gains nothing by itself, perhaps because the waiting reconciliations ping. The interval was not run without it, and no test covers it.
The cost is that after a burst, a dead host is detected after up to 35 s, and a silent metadata node after 11 s (calculated). The interval returns by 1 s every 4 s.

## What stands in the way

| Limit | Evidence | Next step |
|---|---|---|
| One thread serves all hosts | It is busy for 75% to 85% of a restart. The profile is flat apart from glibc's allocator, which has about 25% | Another allocator; then TLS and decoding on other threads |
| Periodic requests can only be halved at 16,384 hosts | The interval's limit of 16 s is part of the protocol, so a node below about 0.15 cores still cannot finish a start (calculated) | One request for a host's heartbeat and poll |
| A durable save has two calls and one key for each rank | 60 s for the uploads of 4 KiB parts, with 42 CPU s on each metadata node and 60 in etcd | One writer for each host |
| Each process has its own member list | About 4 MiB a client at 16,384 members | Map the node's copy. `Member` holds strings, so every user of `MemberList` would change |
