# Queuing and backpressure at the source

## Problem

A saturated source must delay reads without failing them, and the read engine must be able to tell
a long queue from a source that it cannot reach. In plain HTTP both are silence.

## Decisions

**Heartbeats** (since replaced by those of [one multiplexed connection](source-transport.md))**.** A request with `Prefer: processing` gets `102 Processing` every 100 ms. The
alternative, a separate probe request, was not built: it says nothing about the request's own
connection, and the server would not notice a cancelled request. With heartbeats, a failed write
removes the request from the queue. Real S3 sends none, but it refuses instead of queuing, and a 503
counts as an answer. The throttle grants 1 MiB at a time so that a chunk waits only before its
response head, while heartbeats are still possible.

**One queue for all threads.** The first server had a queue per thread over shared token buckets. By
calculation, a demand read then waits for one reservation of each of 8 threads, 80 ms at 100 MiB/s,
however urgent it is. Limited requests now wait on the main thread, and unlimited ones skip that
hop. The per-thread version was not measured. With one queue, 200 connections got 169.8 of a
configured 170 MiB/s.

**Aging instead of strict priority.** Strict priority starves publishes under sustained reads. A
prefetch counts as due 1 s late and a publish 5 s late, so one deadline order serves all classes.

**Backoff holds the concurrency slot.** Otherwise the retry rate grows with the queue length. In
simulation, 2,000 reads against a source stopped for 5 minutes send fewer than 1,000 requests, and
all finish within 3 s of its restart.

**Dead connections to S3.** At first a response to any request counted as progress for all of them, so
one silently dropped connection held its waiters for the 10 s idle timeout. Counting only a request's
own bytes would send every waiter to a saturated store. A fixed timer would double that store's load.
The threshold is therefore three times the latency of the other requests: the larger of the latest
sample, which follows a growing queue, and the upper quartile of those since the silence began. The
original request stays open, because an object that is always slow would otherwise restart for ever.
In `DeadConnectionTest`, a dead connection delays a read by less than 500 ms. A store that suddenly
queues requests for 5 s gets no extra request, and one with a lognormal latency (median 0.5 s, p99 4 s)
gets 66 among 1,969.

**One worker round trip for a GET.** The server ran `stat`, `open`, `fstat` and `read` as four worker jobs.
It now opens and describes the file in one, and first tries the read on its own thread with
`RWF_NOWAIT`. One connection reading 16 KiB went from 1,970 to 3,940 requests/s (medians of three
alternating runs). With a read rate limit, it still reopens the file after each wait.

**A cursor for each listing.** S3 listings are stateless, so the server read and sorted a whole directory
for every page of 1,000 keys. A dry-run collection over 100,000 blobs of one attempt took 52.8 s (one
run). A continuation token cannot name the saved state, because a client that merges several endpoints
continues from a key that the server did not choose. The client therefore sends a random id of its
listing, and the same collection takes 1.9 and 2.2 s. A cache by directory would have been simpler, but
could hide a new record from the verification of the catalog.

## A flooding job under refusals

`./dev chaos --fault overload_refusing_source` requests ten times the rate of a 1 MiB/s source that
admits 16 requests and refuses 20% at random. Readers of other jobs then completed nothing for over 30 s.

| Code | Longest time without a completed read, each run |
|---|---|
| One concurrency limit for all jobs | 38 to 47 s in two runs |
| The limit applies to each job (68099bd) | 39, 19 s |
| That, and start-time fair queuing (eab1302; removed) | 26, 29, 32, 20, 27 s |
| That, and instead the job that holds the least goes first (7a36b29) | 18, 19, 18 s |

Refusals lowered a node's limit to one slot, which the flood's request held while it waited at the
server. I then guessed that a 1 MiB read paid its cost in advance in each queue of its path. Charging it
afterwards changed nothing. A log of all long waits showed the cause. The flood filled the regional
node's 4 MiB window, which drained at one request at a time. The queue gave both jobs equal bytes, so
the other job advanced at the flood's pace, and waited there for up to 24 s. A window must share its
occupancy, not its throughput. The server's rate queue has one permit, so it still shares bytes.

A job of 16 KiB reads far below its share waited for up to 62 s at first, 18 and 20 s with the limit for
each job, and 2.0, 3.0 and 4.7 s with both changes.

## Uploads to a full disk

In `overload_full_source`, the flooding job completed about one read a second on four hosts.

| Code | Longest time in which one of its hosts completed no read (limit 30 s) |
|---|---|
| Before | 33, 30, 15, 22, 39 s |
| Every hop orders a job's reads by their age (not kept) | 29, 21, 26 s |
| A blob is refused before its body is received | 8, 6, 8 s |

I first blamed the order among the job's hosts. The job had too little throughput for any order: the
server charged the shared rate for each upload before it found the disk full, and publishers retried
without end. It now checks the free space first, and the job completes 3.5 reads a second.

## Check with real processes

40 readers of 4 MiB each on 4 hosts, `read_rate = "2 MiB/s"`, `max_pending_requests = 16`, one run:
all got the right bytes, the last at 80 s, which is the floor. The source refused 69 requests, sent
1.0005 times the data and peaked at 18 MB resident. A publish during the overload succeeded.

## What failed

- boto3 waited 60 s on the request after an empty PUT. It had sent `Expect: 100-continue`, and the
  server, with no body to read, answered 200 directly. The server now closes such a connection.
- Concurrent first uploads each ran the cleanup of abandoned temporary files, and in simulation one
  removed another's new file. The cleanup now runs once, and a lost temporary file is retryable.
- A full disk could not have been cleaned, because deletion writes a record before it frees a blob.
  Blobs now leave 16 MiB free. On a 100 MiB tmpfs, a publish failed with 507, and `delete`, `gc` and
  the same publish then succeeded.
- ThreadSanitizer reported that the AWS provider chain left a finished thread unjoined.

## A congested link to an S3 store

The window of this section and the next was later replaced; see [s3-connections.md](s3-connections.md).

`./dev chaos --source minio --fault overload_refusing_source` limits MinIO's link to 1 MiB/s with a buffer of
18 packets. No request is refused, and no queue knows the jobs. Each row is one run unless it lists more, on a
busy machine. The limits are 30 s and 15 s.

| Code | Background client without a completed read | Latency of the low-rate job |
|---|---|---|
| Before | 49.8 s | 8.9 s |
| Stalls halve each job's request count (not kept) | 32.1 s | 18.3 s |
| Stalls halve one window in bytes for all jobs (not kept) | 59.9 s | 41.2 s |
| A window in bytes for each job, and the engine's queues reserve shares | 47.8, 27.6 s | 6.0, 7.1 s |
| That, and no failover during congestion | 24.9, 32.7, 26.6 s | 4.6, 5.4, 3.9 s |
| That, and two connections for a read of 384 KiB or more, on a later read engine (not kept) | 32.8, 38.4 s | 5.7, 4.4 s |

- A request count is the wrong unit. One slot at 0.6 s a request is less than the low-rate job's 2 a second.
- I expected one shared window to act like the source server's queue. But five nodes and many clients share
  the link, so a 1 MiB read took 10 s, and blocked its node's other jobs. The waiting flood also kept the
  engine's permits. A job below its share now passes those queues.
- A trace of every read showed that 30 to 40% were cancelled. A retransmission timeout looked like a node
  that had lost the source, and each failover added a connection. Once congestion explained 5 s of silence,
  under 5% were cancelled.
- TCP then gave each of about 26 connections 40 KB/s, so a 1 MiB read still took 25 s. The scenario
  therefore passes only in some runs. Processes that share the link have no common queue.

The window reacts only when 15% of recent bodies stall. By calculation, a decrease for each stall would
hold a node at a few MiB on a healthy store where one response in 1,000 stalls.

## Where a read starves on that link

A trace of every source transfer and every wait in a `FairQueue`, and `ss -ti` at MinIO, showed four causes.
**No combination of the changes below made the scenario pass reliably.** Only the first is kept, because a
concurrency limit that never recovers harms every job after one refusal.

1. **No read counted as a success.** The engine cancels a request once it has every byte, which preceded
   the request's own end: 246 of the flood's 247 transfers ended that way. The congestion window and the
   scheduler's concurrency limit could therefore shrink, but not grow. Reporting the last bytes after
   the success corrects that. This fault also affects `tidepool source`, and may explain a latency of
   1,377 ms after one recovery.
2. **The window ran a job's reads one at a time.** Eight clients of one job met at the regional node, where
   a read of 57 bytes waited 24 s behind their larger reads. Seen from one node, that job resembles the flood:
   both have about 2 MiB pending. Only the flood's own host sees its backlog, so I limited it there, in
   `ReadWindow`, and applied the congestion window only above 16 pending reads.
3. **A connection gets about 50 KB/s, and 12 KB/s in the first 15 s,** in which the flood's 64 initial reads
   drain. A read of 1 MiB then needs over 30 s in any order. I halved a slow read, up to three times.
4. **BBR at the sender can settle far below that.** One of 95 connections had an estimate of 3 KB/s. I moved a
   slow part that could not be halved again to a new connection.

Refusals, deadline offsets and merged requests were not the cause: MinIO refuses nothing, the starved reads were
demand reads, and no request of the first run exceeded 1 MiB. All runs were on a busy machine, up to seven at once.
Both limits are 30 s.

| Code | Background client without a completed read (s) | High-rate reader (s) |
|---|---|---|
| Before | 29.9 | 9.5 |
| Cause 1 fixed | 42.9 | 9.7 |
| That, and a read leaves the window after 1.5 s | 44.1, 38.2 | 6.9, 8.0 |
| Instead, four more slots for reads above 256 KiB | 35.8, 28.8 | 7.5, 8.3 |
| Instead, the limit at the host, and 8 exempt slots | 41.4, 21.9 | 17.4, 13.0 |
| The same with 4 slots | 29.7, 43.6 | 30.8, 13.4 |
| The same with 16 slots, and a later limit | 52.3, 37.1 | 11.5, 15.9 |
| 16 slots, and a new connection below 32 KiB/s, checked every 2, 2 and 1 s | 59.7, 25.4, 34.7 | 16.8, 15.9, 20.0 |
| The same below 16 KiB/s, every 6 s | 31.8, 29.6 | 17.7, 16.9 |
| The limit at the host, 8 slots, and halving | 24.4, 36.6, 24.6, 23.3 | 24.3, 12.6, 36.2, 14.2 |
| That, with the threshold of 16 pending reads in place of slots | 25.7, 46.1 | 16.1, 18.4 |
| That, and a new connection after three halvings | 33.4, 36.3, 19.3, 25.6 | 10.2, 15.3, 14.8, 13.7 |

- Exempt slots let new reads pass queued ones, one of which waited 56 s while it held its host's whole window.
  The threshold keeps the order.
- Every rule that gave the flood more connections made the tail worse.
- A backlog measured as 16 waiting reads also matched the background job, and ran it one read at a time. Later
  rows measure it in bytes.
- The limit at the host at first broke stripes into several requests at a saturated source, so the last row
  ignores whole chunks.
- The last two rows had no trace, so cause 4 is only my inference for the 46.1 s. The 33.4 s run also broke the
  low-rate job's limit, with 19.4 s.
- In each failure of those two rows, the read began in the first 10 s. The flood opens about 60 connections
  within a second, before any stall is seen, and nothing closes them. Preempting running reads, or a slow
  start of `ReadWindow`, is untried.

## Memory of the source server

Under retention it grew by 60 KB for each publish, but nothing leaked. Records are permanent, each collection
lists their directory, and each of 200 disk threads kept that allocation in its own heap. Abandoned cursors
kept up to 64 more copies.

| Resident size in MB after this many publishes | 200 | 1,200 | 3,000 |
|---|--:|--:|--:|
| Before | 14 | 72 | |
| Only two heaps | 8 | 23 | |
| Only a fixed mmap threshold of 64 KiB | 11 | 32 | |
| Eight heaps, a threshold above the transfer buffers, and cursors bounded by size | 10 | 32 | 43 |

The last 1,000 publishes added 5 KB each. The two newest cursors of a thread still grow with the records.

## The order within a job

Within a job the earliest deadline
goes first, but due requests that have waited for seconds get every second turn, so that no host starves.
An announced read has its announced time until a reader waits for it, and any other read its
time of issue. A publish counts as due a few seconds later, so it yields to reads but cannot starve.
In `tidepool source`, the upload of a stalled client gives up its slot when another write needs it.
