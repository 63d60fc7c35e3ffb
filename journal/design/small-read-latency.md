# The latency of small reads

**Problem.** Without faults, `slow_peer` had 1.9 times nginx's p99.9, against a target of half.
Cold 16 KiB reads had a median of 26 ms against 15 ms for reading the source directly.

## Peer hits

All hosts read at the barrier, so on one machine a step's stall is its CPU time divided by the cores.
With 40 hosts on 10 cores (one run each, other cores busy):

| System | Median step stall | p99.9 | CPU s/GiB |
|---|--:|--:|--:|
| `null` | 4 ms | 9 ms | 1.3 |
| Raw TCP | 15 ms | 30 ms | 6.3 |
| nginx | 32 ms | 36 ms | 14.9 |
| Tidepool | 31 ms | 81 ms | 19.3 |

Raw TCP, with no cache, disk or checksum, does not reach half of nginx's p99.9. Tidepool's tail is the
first step, in which each read waits for a manifest page, then a checksum table, then its data, each on
a new connection.

A trace counted 8 `epoll_ctl` and 5 `timerfd_settime` calls for each read, which led to the
[event loop's rewrite](io-model.md). The guess that protocol messages cost as much was wrong. None of
these was kept; two unchanged runs took 12.8 and 11.6 CPU s/GiB:

| Experiment, one run each | CPU s/GiB |
|---|--:|
| No status reply before a flash hit | 12.3 |
| No status reply to a local client | 12.1 |
| No message to release shared blocks | 12.5 |
| Reno instead of BBR, which paces a reply as 3 or 4 packets | 13.4 |
| All four | 11.8 |

On 40 separate machines, delaying the two status replies by 3 and 10 ms gave 15.6 and 15.0 s/GiB against
15.6 and 15.3. There, steps stall for 30 to 50 ms while a host still meets new peers and new checksum
tables, and then for about 18 ms, against 16 ms for raw TCP and 24 ms for nginx.

Rejected without building:

- **Connecting to every peer, or loading every checksum table, in advance.** Both would shorten only a
  job's first steps. The first is quadratic traffic at a restart, and the second works only for datasets
  of a few GiB.
- **Small reads straight from the client to the owner.** The profile attributes about a sixth of the CPU
  to the local hop. Each reader process would need its own connections to all peers, and repeated reads
  would miss the host's memory.

## Redirects to hosts that had evicted the chunk

At full size and without faults, the steps of `slow_peer` stalled for about 27 ms, and from the 23rd step on
often for 50 to 70. That is when the hosts' memory is full. Two guesses were wrong. The shared disk was not the
cause, since the pattern was the same in `/dev/shm`. Skipping the group directory for a job that makes only small
reads left the p99 at 53 to 54 ms, against 49 to 65, and was not kept.

The nodes' metrics showed 6,298 redirects in 45 steps of random reads. An owner forgot a chunk's requesters 2 s
after the *last* request, and a checksum table is requested all the time. After its first 16 readers, the owner
therefore sent every host to a relay, and then a backup, that had read the table long ago. Each relay now expires
2 s after its own request, and an owner serves 16 small replies in every 250 ms. The same run has no redirect.

That was not the main cause either: afterwards, the whole fault-free scenario still stalled 9.0% with a p99.9 of 70 ms.
The rise now begins near the 30th step, also with 128 MiB of memory and also without hedging (three runs each), and
on different hosts in each step. It therefore follows the time, about 15 s, and not the memory. Expiring ARP
entries and TCP keepalives are the untested candidates.

Across this change and the new fair queue, the median of `simulate_reads pause` rose from 6.4 to 7.8 ms with an
unchanged tail; which of the two causes that is not isolated.

## Cold reads

`small_reads` on 8 hosts, with one read at a time and no barrier, so that nothing queues. Medians of
three seeds, in alternation:

| Path | Median | p99 |
|---|--:|--:|
| `direct` | 12.4 ms | 44 ms |
| Host node, owner, source | 13.9 ms | 44 ms |
| Host node, owner, regional node, source | 18.7 ms | 52 ms |

The regional node's 2 ms latency is paid twice: once for the request, and once for the source's reply.
The rest of the gap in the full scenario is queuing, because 128 reads start at once and each moves two
blocks. Its p99 is the first read of each shard, which fetches the checksum table from the source first.

Skipping the regional node after a run of misses would save those 4.8 ms. It was not built: the regional
tier would then lack the blocks that owners later evict, and a barrier waits for the source's 40 ms tail
either way (median step stall 59 ms against 52 ms for `direct`).

## Small objects

`small_objects` reads cached objects of about 16 KiB. They are packed without padding, so a read moves
2.1 times its size. In one run on a busy machine the median step stalled for 56 ms, against 36 ms for
nginx, which caches each object as a file. Publishing the 64,000 objects took 5 s against 76 s.
