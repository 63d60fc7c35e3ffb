# Pins that survive whatever etcd remembers

## Problem

Collection trusted etcd unless a detector saw a rollback: a decreasing revision, a watermark in the
source, a new Raft log, or a restart of a majority. Scripts on real clusters found four failures.

| Event | Result |
|---|---|
| One member restarts on an old disk and elects a lagging member | Pins were lost with no detector firing, and `gc` freed a pinned version |
| `recover` of a second cluster on a live source | Both served. Hosts were known by name, so one cluster's `host-0` vouched for the other's |
| A fork after `recover`, while its node is down | `not_found` for a version whose blobs were kept for that very pin |
| One finished `cat` without a node, then a restart | Collection waited for an operator, and said nothing |

The majority rule was simply wrong: one member that has forgotten its log is enough to lose a write.
Making every election suspect is correct, but every dead host and every machine that ever ran a client
without a node would then block collection after each election.

## Options

These were compared by working through the races. Only the last was built.

| Option | Why not |
|---|---|
| Write each pin, or each pair of host and version, to the source | No version opens while the source is full or stopped |
| The same, but acknowledge without the write when the source refuses | It loses a pin when four faults overlap, which the simulation draws |
| Ask every host before each collection | One dead host of 4,096 stops all collection |
| Metadata nodes testify that their last write survived | They usually share machines with etcd, and restart with it |
| Register machines rather than processes without a node | Nothing can prove that no such process exists, so an operator is needed again |
| **A roster of sessions in the source, and freezing of idle ones** | Chosen |

## Design

A session is one node's state file, or one process without a node. Two invariants replace the watermark,
the majority rule, the lists of known and awaited hosts, and a flag in every version record:

1. A pin is acknowledged only while its session is active in the roster.
2. The catalog is trusted with a session's pins only if the session has reported since etcd's last new
   process or term.

A round is one write to the roster. Versions carry the round of their commit, so starting one touches no
dataset.

Freezing keeps dead hosts from mattering. An idle session is replaced by the list of its pins while the
catalog is still trusted. The order matters: suspend in the source, write a fence key in the catalog,
scan, check the round, freeze in the source. With the fence first, a rollback could undo it and a late
write would freeze a session that is opening. Every transaction reads the fence key, which costs one range
operation; a condition for each session would have halved the size of a batch of opens.

The roster is rewritten whole, with a conditional create of the next number. A log of changes would grow
with every client without a node. Deleting old numbers breaks the conditional create for a paused writer,
so a write counts only once a listing shows its effect.

Two detectors stay because they answer other questions. A decreasing revision invalidates caches. A new
Raft log tells a restored snapshot from its original, which may still be running.

[Background work](background-work.md) records what the roster cost with 62 source endpoints, and the changes.

## Two clusters

| Option | Why not |
|---|---|
| Record the etcd endpoints in the epoch, and require a flag if they differ | A move to new machines would need the flag, and copies of a deployment have equal names |
| A lease in the source | Opens would fail during every outage of the source |
| **`recover` posts a request, and a serving node refuses within 4 s** | Chosen. It costs one listing a second for each metadata node |

The timeout is only a courtesy to the operator: after it, `recover` raises the epoch in the roster, which
every commit checks, and the old cluster's sessions are awaited. One gap remains. A cluster that cannot
reach the source during the takeover keeps answering opens from its own catalog until it can.

## Costs

- An open without a node needs a source that accepts writes. Before, only a machine's first one did.
  No design avoids this and also resumes collection by itself.
- A host that dies within about 15 s before an election is awaited. Before, only a restart of a
  majority did that.
- `recover` into an empty catalog takes 4 s longer.

## What was wrong

| Found by | Bug | Fix |
|---|---|---|
| A unit test that expects no writes | A partitioned metadata node froze every live node after a minute | Nodes count as idle only by the shared member list |
| A unit test of concurrent recoveries | The slower one was refused by its own cluster | It retries if its catalog has changed |
| Chaos run | A node that had lost its state was awaited for ever. Its old session was matched to pins by host, so it kept collecting the new session's pins, and some were always missing after a round | Pins belong to sessions by id, and a node adopts its earlier session |
| The linter | GCC 15 may evaluate `co_await` after `&&`. Every synchronization could have probed all etcd members | Separate statements |
| Reading the collector | A rollback repeats attempt numbers, so a running sweep could delete a new draft's blobs | A sweep stops when etcd's generation changes |

I expected the simulation to find races in the freezing. It found none in three runs of 120, 300 and 300
seeds, with elections of lagging members, second clusters and forked handles added.
