# I/O model

## Problem

A node must deliver flash and peer hits near the hardware's rate, with few threads, on hosts whose
cores belong to the job. Unless marked, figures come from a machine with a load average of 60 or
more, so CPU time is more reliable than throughput.

## Flash: worker threads or io_uring

Disk operations first ran as blocking calls on worker threads, which is portable and needs no new
code path. `flash_hit`, one shard, 12 reads in flight, one run each:

| Direct reads through | 16 KiB: MiB/s | CPU µs a read | 1 MiB: GiB/s | CPU µs a read |
|---|--:|--:|--:|--:|
| Worker threads | 267 | 113 | 3.07 | 257 |
| io_uring on the event loop | 508 | 23 | 2.43 | 125 |

Large reads are bound by the virtual disk, whose rate varied from 2.1 to 3.1 GiB/s between runs.
Small reads were bound by the two thread switches. Direct reads now use io_uring. The worker path
stays, for containers that forbid io_uring, and for writes, which no reader waits for.

For a while cache hits beat my "roofline" twofold on 1 MiB reads. The raw reads went into 4 KiB
pages and the arena has huge pages. With huge pages for both, the two are equal.

## Flash: small reads

With 12 reads in flight and one system call each, a 16 KiB hit reached 55% of the raw rate on an idle
machine, and 17% of its profile was the notification of the virtual disk.

- Submitting all queued reads at once made it worse: 355 and 392 MiB/s, against 581 and 625. The 12
  reads moved in lockstep, and the disk idled while the shard verified them.
- A depth of 48 for small reads, by itself, gave 711 to 805 MiB/s, against 473 to 587, in three
  alternating runs. The raw rate rose too, from 0.7 to 1.0 GiB/s.
- Batches of 4, 8 or 16 at that depth did not change the rate beyond the noise. They cut the median CPU
  time from 18.7 µs a read to about 18. Eight whole chunks in a batch lowered 1 MiB hits to 80% of
  the raw rate, so a batch ends at 128 KiB.
- `IORING_SETUP_COOP_TASKRUN` gave 684 to 866 MiB/s against 604 to 776, with overlapping ranges in
  four runs. It needs Linux 5.19 and is not used.

One shard is now bound by its core: 51% kernel, 10% checksums, and no function of the cache above
3%. The raw benchmark rereads into the same 768 KiB. Rotating it through 32 MiB, as a cache must,
lowered it from about 1,015 to 870 MiB/s.

## Sockets: readiness, not completion

Sockets use epoll and synchronous transfers, so a cancelled task never leaves its buffer with the
kernel. I did not build an io_uring variant.

Asio's reactor cost 8 `epoll_ctl` and 4.6 `timerfd_settime` calls for each 128 KiB peer read, and woke
the thread for timeouts that had been cancelled. The loop now registers each socket once,
edge-triggered, and passes the earliest timer to `epoll_wait`. Timers therefore round up to
milliseconds, which the token buckets' bursts absorb.

I expected much more from this than it gave. Such a read costs a node about 0.6 ms of CPU time, of
which copies are 4%. The profile is flat, which fits code that runs with cold caches after each sleep
(the machine has no hardware counters to confirm it). A system call that follows another is cheap.

To compare variants on a busy machine, I ran them at the same time, where two copies of one binary
differed by 2%. Cells are the nodes' CPU seconds in one such run.

| Variant | `slow_peer`, 16 hosts, 40 steps | `peer_hits`, 4 hosts, 100 steps | Kept |
|---|--:|--:|---|
| Asio, then epoll | 2.26, 2.18 | 2.79, 2.72 | Yes |
| Epoll, the reference below | 2.30 | 2.72 | |
| Pooled coroutine frames | 2.15 | | Yes |
| `SO_RCVLOWAT` for payloads | 2.26 | 2.82 | No |
| Delayed acknowledgements (`TCP_QUICKACK` off) | 2.23 | | No |
| A receive buffer of 1 MiB from the start | 2.27 | | No |
| `TCP_NOTSENT_LOWAT` of 1 or 2 MiB | 2.24 | 2.87 | No |
| Replies of 1 MiB | | 2.69 | No |
| `sendfile` from the arena | 2.31 | 2.40 | No |
| Frames, both low-water marks, 1 MiB and `sendfile` | | 2.15 | No |

The `sendfile` prototype ignored page reuse. The kernel refers to the pages until the receiver has
read them, which on one machine is later than TCP's acknowledgement. A safe version needs an
acknowledgement message, whose two wake-ups I estimate to cost more than the 0.1 ms that a chunk saves,
or receivers that excuse checksum failures. It also does nothing with TLS, which every cluster beyond
loopback has unless it is `--insecure`. A gain of 12% of a node's time did not justify that. Large
replies and low-water marks delay the status frames on which failover depends.

Later measurements on faster and slower links reversed most of these decisions; see
[transport-cost.md](transport-cost.md).

Half of nginx's CPU time is out of reach this way. In `peer_hits`, `tcp_sendmsg` and `tcp_recvmsg`
with the link shaping are 70% of a node's samples, or 1.0 s/GiB, and the client's copy and checksum
are 0.2 s/GiB. That alone is half of nginx's 2.4 s/GiB.

## What a small peer read costs now

`slow_peer` without faults, 16 hosts on five cores of a busy machine, one run. The calls are those of one
node during 40 reads of its host, in which it also served 35 reads of its peers.

| System call | Calls for a 128 KiB read | Share of the nodes' CPU time |
|---|--:|--:|
| `sendmsg`, with the delivery over the local links | 3.8 | 25% |
| `epoll_wait`, with the wake-up | 2.7, of which 1.1 end by a timer | 18% |
| `recvfrom` | 5.1, of which 0.9 find nothing | 6% |
| `io_uring_enter` | 0.9 | Not attributed |

A node makes no copy in user space, and the kernel's two copies are 3% of its time. An idle node uses 0.8
to 1.0 ms of CPU time a second, in 4 wake-ups for heartbeats and pin checks, against 5.1 ms in this run.
An idle client uses 0.2 ms.

The empty `recvfrom` follows a payload that exactly fills its buffer. A scatter read into the payload and
the frame buffer would remove it. I did not build that: all five calls with their copy are only 6%.

## TLS

AES-GCM took 15% of the profile and user-space copies 18%. I first guessed that allocating each batch
buffer was significant and shared one per thread. Three alternating runs gave 4.4, 4.5 and 4.6 CPU
seconds before, and 4.2, 4.6 and 4.7 after.

The receiver was the bottleneck. It returned to the frame reader after each 16 KiB record, and used
OpenSSL's read-ahead, which moves the buffered bytes to the front of its buffer for each record. The
session now reads up to 288 KiB into a buffer of its own, decrypts until the destination is full, and
sends a frame's prefix and header as one record. Together with the epoll loop, one stream went from 1.01
to 1.40 GiB/s and four from 3.66 to 5.19 (one run); the parts were not measured separately. Two copies
a side remain, which only kernel TLS would remove. This machine lacks it.

The large buffers come from a pool of 16 for each thread. A session without one transfers single
records, so a blocked connection holds one record instead of 256 KiB.

## Memory of blocked connections

`connection_cost` showed 42 KiB for a blocked plaintext connection after 3 s, and 75 KiB with TLS. Each
waiting call queued a status every 100 ms, up to 32,768 a connection. A status now replaces the call's
queued one, which gives 15 and 58 KiB. Those TLS figures were too low: the benchmark's forked node reused free
memory of its parent. The correct one was 65.5 KiB, above the limit of 64, so records without a pooled
buffer are now 8 KiB.
