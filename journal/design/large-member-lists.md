# A member list of 32,768 hosts

## Problem

A member listed one address for each thread, and the whole list was one frame of at most 16 MiB. With 32 threads, 16,384 hosts need
22 MB. A new node then never joined and logged nothing, and `status` failed. `bench.control_plane` gave each member one address,
which hid it. At the same size, heartbeats saturated the metadata nodes, and the expiry of all members cost etcd minutes of CPU time.

## Method

`python -m bench.control_plane --membership --hosts N --secure`, with 32 addresses of 29 bytes a host. The hosts send real heartbeats
and pin reports on their own TLS connections (two hosts share one at 32,768), and hold no list, so the metadata nodes' cost of
sending it to every host is not included. Two real nodes follow the list. Figures are CPU time, from single runs unless there
is a range, on 32 cores at load averages of 50 to 95. Each row includes those above it.

| Change | Idle cores of a metadata node: 4,096; 16,384 hosts | Its CPU s for the first join: 4,096; 16,384; 32,768 | etcd's CPU s for the expiry of all: 4,096; 16,384 |
|---|---|---|---|
| Before | 0.34; 0.89, saturated | 8; 200; not run | 11.9; unfinished when the run ended |
| Port ranges, replies in several frames | 0.26; 0.78 without TLS | 8; 20 without TLS; not run | 10.1; 138 without TLS |
| Change log in etcd | 0.26; 0.76 without TLS | 8; 19 without TLS; not run | 2.5; 7.8 without TLS |
| Heartbeat interval of N / 2,048 s | 0.22; 0.32 | 9; 29; not run | 2.7; 9.6 |
| Incremental updates for clients | not run; 0.32 | not run; 28; not run | not run; 8.9 |
| Pin reconciliation every four intervals | not run; 0.30 | | |
| One scan for idle sessions an interval | 0.22; 0.245 to 0.255 | 9; 28; 189 | 3.7; 8.9 |
| Delayed replies to unlisted members | not run; 0.25 | not run; 41; 39 | not run; 9.6 |

The target was under a quarter of a core at 16,384. The result is at that line, and not clearly below it. The profile is flat: TLS
records, system calls and lookups that miss the CPU cache. A lower rate in `ComputeHeartbeatInterval` would trade detection time for it.

## Decisions

**Ranges.** `AddressList` stores consecutive ports as one range in memory, in etcd, in the saved list and in messages. A real node's
CPU time for following the join of 4,096 hosts fell from 1.10 s to 0.08 s. A single host, port and count would not describe a node that listens
on port 0. Ranges have a field of their own: a count beside `addresses` would be read by 1f1213b as a member with one thread, which changes
its stripe size and so the placement.

**Several frames, not pages.** Ranges alone only move the limit, and do not help `status`, which has up to 4 KiB of activity for each node.
Pages were considered and not built: they can come from different lists and metadata nodes, and each method needs its own cursor. A unary
reply now spans frames, up to 256 MiB, so it stays one snapshot, and one buffer for all callers. A caller of 1f1213b gets expanded
addresses, or above 16 MiB an error that says to upgrade.

**A log, not a filter.** etcd reads every value of a range before it applies `min_mod_revision`, and reports no deletions, so a removal
forced a read of the whole list. Tombstones under the members' own keys would still need that range read. Each transaction now also writes its records,
with tombstones, under its list number, and deletes the entry 256 before. An entry names the revision that it replaced, so a gap,
a rollback or a list of an earlier release leads to one paged read of the whole list.

**A longer interval.** Aggregation by rack would keep detection at 5 s, but needs elected relays with their own failover, and was not built.
The cost of the interval is an absence timeout of 7 s at 4,096 hosts, 19 s at 16,384 and 35 s at 32,768. Reads fail over without the list.
Above 2,048 members a change no longer ends every delayed reply, because one change a second would restore the old load. A new pin round
still does, since collection waits for it. A node states the interval that it expects, so nodes of 1f1213b, whose timeout is 3 s, keep 1 s.

**Changes for clients.** A node remembers in which list each member last changed, and shares `MemberUpdateBuilder` with the metadata service.
With 2,000 members, a join costs a client under 240 bytes, where it copied over 100,000. Each process still copies its list in memory and
sorts its placement for each new list: a departure and a return together cost a real node 0.01 s at 16,384 members and 0.03 s at 32,768.

## Failures and wrong guesses

- `AddressList::operator[]` returns a value, and `NeighborGrid::GetAddress` returned a reference to it. The compiler did not warn. Nodes
  crashed in the first test of an upgrade with real binaries.
- The first benchmark runs never finished their join, and seemed to show a collapse of TLS handshakes. Each of the six load generators held more than a
  quarter of its descriptor limit, so it closed its idle connections between heartbeats. Twelve did not.
- I expected the interval alone to reach the target. The scan for idle sessions took 17% of what remained.
- At first, a member that was not yet listed got early replies, and did not count for the interval. In a join of 32,768 their heartbeats starved the
  writes that would list them, for 215 s. It now takes 47 s. The one run at 16,384 with that change was slower, 53 s against 33 s, and I did not find out why.
- Incremental updates for clients assumed that a number names one list. A rollback of the catalog reuses numbers: a node went from list 5
  back to 3, and once it passed 5, its client received only the later changes. With equal member counts it kept the wrong members. 1f1213b
  hid that, because any changed description sent the whole list. A node now accepts no number as a base that it had reached before the rollback,
  so its clients get whole lists until they are past it. This was shown with `MemberCache` alone, not on a cluster. A client whose lost list
  is newer than any that its node's process had is still detected only by the counts. That needs a hash of the list in the request, which was not built.

## Upgrade

With the binaries of 1f1213b, four hosts with four threads each went through the documented order. In each phase, with old, mixed and new
nodes, the old client, and from the mixed phase the new one too, read a new object from every host, and the source sent 1.0005 times its size, so owners and
shards agreed. A new node loaded the old saved list without a metadata node, and an old node started on a new one.

## Costs by cluster size

| Hosts with 32 threads and 8 ranks | 4,096 | 16,384 | 32,768 |
|---|--:|--:|--:|
| Heartbeat interval; absence timeout (calculated) | 2 s; 7 s | 8 s; 19 s | 16 s; 35 s |
| Member list (calculated) | 0.6 MB | 2.4 MB | 4.8 MB |
| Cores of each idle metadata node, with TLS (measured) | 0.22 | 0.25 | 0.26 |
| Its CPU time for the first join of all hosts, with TLS (measured) | 9 s | 41 s | 39 s |
| Its CPU time for a job's start; a snapshot; a durable save (measured) | 2.7 s; 0.5 s; 13 s | 5.8 s; 1.4 s; 44 s | |
| Duration of a restart, which that thread's CPU time about equals | 2.8 s (extrapolated) | 11 s (measured) | |
| Its memory with that job (measured) | 260 MiB | 510 MiB | |
| etcd's CPU time for the expiry of all hosts (measured) | 4 s | 10 s | 21 s |
| Lists sent if no node has a saved one (extrapolated) | 2.5 GB | 39 GB | 157 GB |

The measurements are single runs of `bench.control_plane --membership` and `bench.whole_job` on one machine with 32 cores, the latter without TLS.
The machine was busy, except for the start, snapshot, restart and memory at 16,384 hosts. [Later runs](../measurements/whole-job.md#with-tls) have TLS.
All but a few hundred hosts are simulated, and fetch no list. Because of the last row, give nodes a `state_directory`, and start a new cluster of that size in batches.
Each client process holds the list too, in about 4 MiB at 16,384 hosts.
