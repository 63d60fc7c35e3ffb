# Queuing and backpressure at the source

## Problem

A saturated source must delay reads without failing them, and the read engine must be able to tell
a long queue from a source that it cannot reach. In plain HTTP both are silence.

## Decisions

**Heartbeats.** A request with `Prefer: processing` gets `102 Processing` every 100 ms. The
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
