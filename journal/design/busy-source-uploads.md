# Uploads of many writers to a busy source

## Problem

Every rank of a save uploads at once, and `tidepool source` admits a quarter of `max_pending_requests` writes. A refused
upload failed 30 s after its first refusal, although the source was storing the other ranks' blobs at its full rate. With
default limits and 90 s of data, 577 of 4,096 real writers failed, which aborts the draft. A repeated save meets the same burst.

## Decision

The timeout counts from the latest progress of any writer of the draft. Writers report progress to one metadata node at most
every 10 s. A writer whose upload is failing asks at a random time before its deadline, and again at the deadline. It asks
further nodes only if the first knows of none. The nodes keep one time for each attempt, in memory, and a writer keeps four.

Not built:

| Option | Why not |
|---|---|
| A longer `retry_timeout` | The right value is the save's size divided by the rate, and a stopped source would hold a job as long |
| A queue for writes in `tidepool source` | It needs no retries and would help old clients, but S3 would still need another mechanism |
| A progress object in the source | A hot key on the system that is refusing |
| Progress in etcd | A write for each report |

## Measurements

`LargeSaveTest` runs the real client, three metadata nodes and source servers in virtual time, with a process for each writer.
The source needs 120 s for all objects, which is the bound. "S3" is the S3 client against the server's HTTP interface, which
answers 503 SlowDown. "Sent" is every byte that reaches the source, requests included. Each row is one run, and the simulation
charges no CPU time.

| Writers × object, default limits | Failed | Time ÷ bound | Sent ÷ stored | Requests a writer |
|---|--:|--:|--:|--:|
| 4,096 × 64 KiB | 0 | 1.000 | 1.03 | 10 |
| 32,768 × 32 KiB | 0 | 1.000 | 1.11 | 20 |
| 131,072 × 32 KiB, four servers | 0 | 1.003 | 1.11 | 20 |
| S3, 4,096 × 64 KiB | 0 | 1.000 | 1.64 | 10 |
| S3, 32,768 × 32 KiB, before the last change under "Wrong guesses" | 0 | 1.000 | 2.27 | 20 |
| 32 × 4 MiB, 16 write slots | 0 | 1.002 | 1.005 | 44 |
| S3, the same | 0 | 1.002 | 1.13 | 44 |

The catalog had at most one write for each writer, its `finish`. The largest run took 21 minutes and 20 GiB, and its commit
succeeded. On S3 a process's first refused attempt sends its content until the refusal arrives, which is all of a small object.
With real processes, 0 of the 4,096 writers above now fail, and 0 of 128 with 2 MiB and 16 write slots.

Each part was switched off alone. Unless a row says otherwise, there are 1,024 writers of 64 KiB and 64 write slots. A pair
is `tidepool source`, then S3.

| Variant | Failed | Time ÷ bound | Sent ÷ stored | Requests a writer |
|---|--:|--:|--:|--:|
| As kept: backoff up to 7.5 s | 0, 0 | 1.000, 1.000 | 1.06, 2.11 | 21 |
| Timeout from the first failure | 704, 703 | | | |
| Backoff up to 1 s, as before | 0, 0 | 1.000, 1.000 | 1.20, 2.54 | 72 |
| Backoff up to 15 s | 0, 0 | 1.000, 1.006 | 1.05, 2.08 | 17 |
| Content sent with every attempt, S3 | 0 | 1.000 | 18.5 | 21 |
| The same for 128 inline blobs of 15 KiB (kept: 2.15, 2.70) | 0, 0 | 1.000 | 17.0, 17.6 | 25 |
| Only whole blobs are progress: 32 × 4 MiB, limited rate | 0, 32 | | | |
| The same behind a saturated link | 27, 17 | | | |

15 s saves little, and lets a writer sleep past its early query, so that all would ask at the deadline. The kept variant
made 1.0 reports and 2.5 queries for each writer. By extrapolation, 131,072 waiting writers send the source about 23,000
requests a second, and all metadata nodes together 7,000.

## Other limits of a large save

| Limit | Outcome |
|---|---|
| A metadata node accepted 65,536 connections, and each writer has one to every node | Found by reading; now 524,288 |
| The identity check and `finish` had fixed timeouts | They repeat while the draft progresses. Without that, a 60 s outage of the catalog fails the save |
| A retrying client asked the metadata service every 10 s whether the source had moved | Not after refusals |
| Every writer put `.checksum-probe` | The draft carries the metadata node's result. The identity check still reads one key |
| One draft could win every write slot | It leaves a ninth. The simulated second draft also committed without that, which I did not explain, so the gain is only calculated |
| The commit, its check of the blobs, `draft_timeout` | Unchanged: they already end only after an outage or 24 h without a blob |
| Joining the draft | Unchanged: 30 s. The simulation has no CPU cost, so it does not show whether 131,072 real joins fit |

## Wrong guesses

- I expected refusals to be the only failure on S3. But a store queues admitted uploads in silence. They timed out after 10 s, the
  store kept working on them, and the draft really made no progress: 118 of 128 writers failed.
- A longer timeout only for retries fixed that case, at 1.04 to 1.12 times the bound. With 4,096 writers the abandoned first attempts
  occupied the store for over 30 s, and 3,755 failed. Now the draft's progress excuses the silence of every attempt. The cost is that a
  dead connection is replaced only 15 s after the draft's last progress, or after 320 s.
- The longer backoff made a stopped source fail after 44 s, because the identity check before a retry began its own 30 s later. That
  check now ends with the upload's deadline.
- I assumed that an endpoint honors or ignores `Expect`. A proxy may answer 417, which was a permanent error, so one 503 failed the
  publish. The request is now repeated at once without the header. The client does not remember that: for the minute after a refusal, each
  upload costs such an endpoint one more request, and a refused one sends its content.
- The reserve of an eighth rounded to 0 below 8 requests, and its only test used the default limit. With `max_pending_requests` of 32, a
  one-byte publish failed during a save of 96 writers. The reserve is now at least one slot, and the test covers every limit up to 64. With
  a limit of 5 to 8, a draft that is alone therefore has one slot instead of two.

## Time until `tidepool publish` fails

The manual gave `retry_timeout`, but with the defaults the command took 60 s after `tidepool source` was killed, 71 s after it was paused,
and 75 to 85 s after MinIO was paused. 1f1213b took 61, 81 and 70 to 72 s. Varying `metadata_timeout`, with a `retry_timeout` of 10 s, showed the cause
(one run each):

| `metadata_timeout` | Source killed | Source paused |
|---|--:|--:|
| 3 s | 13.0 s | 23.8 s |
| 20 s | 30.0 s | 40.9 s |

The command aborts its draft, and the abort is retried until it is recorded in the source. Silence takes another 11 s to become the first
failure. The further 4 to 14 s with MinIO were not traced. Only the manual changed.

## The first attempt

The remaining content that was sent twice was each process's first attempt, before it knew of a refusal. A writer that joins by token or
handle now waits for admission until it has stored a blob, which costs it one round trip. A single writer does not, so an endpoint that ignores
`Expect` costs it no 3 s.

With 128 simulated writers on S3, sent ÷ stored fell from 2.70 to 1.82 for blobs of 15 KiB, and from 1.13 to 1.02 for 4 MiB. It is 1.19 for 64 KiB. The rest
is about 500 bytes for the head of each of a writer's 25 requests.

## Other drafts on S3

An S3 store reserves no slot for another draft. A shorter backoff cannot fix that: against 1,024 writers and one free slot a second, one
attempt a second wins after about three minutes (calculated). So the progress of any draft now excuses `overloaded`, for every operation with a
timeout, also on a metadata node. The nodes keep it under a reserved attempt id, so the protocol is unchanged.

I expected that to be enough. But the other draft's admitted upload then timed out in silence, since it shared the rate with 15 others. Any draft's progress
therefore also excuses silence, but not that of the first attempt: in a cluster that always has some upload, a dead connection would otherwise cost 320 s.
Beside 256 writers that need 240 s, another draft commits after 143 s on S3, and after 4 s on `tidepool source`.

A metadata node consults only the reports that it received. With one saturating writer, which reported to one random node, each of three nodes had
none for a `retry_timeout` about 30% of the time (calculated), so a refused commit still failed. A reply now gives the node's earlier knowledge, and the
writer continues to the next node while its report was more than an eighth of the interval newer. Few writers thus reach every node, and many still
send one request each. Reporting to all nodes would multiply the requests of 131,072 writers.

Refused reads remain: a commit's outage probe and its page loads have a fixed timeout. They cannot count other processes' uploads as answers, because
this node may be the only one that is cut off, and the retries below them hide the refusal. The commit fails with a retryable error, and can be repeated.
