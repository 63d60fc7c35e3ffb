# Failovers duplicated reads on a saturated S3 link

- **Found by:** a model-run trace of every S3 read in the [MinIO overloads](s3-overload-starves-a-host.md).
- **Symptom:** In two failing runs of the slow link, the background jobs had 17.0 and 21.6 reads in progress on average, of which
  3.6 and 5.5 duplicated another process's. A passing run had 0.5 of 14.2.
- **Cause:** The [failover past a degraded node](regional-trickling-source-link-holds-reads.md), which e71df29 lacks. When the
  store's own link is saturated, every node is degraded.
- **Fix:** An engine starts no such failover while its own S3 bodies arrive slowly and exceed the delay target. The same three seeds
  then had 0.0 to 0.3 duplicates. **The limits still do not hold:** in one of the three, a host of the flood waited 32.0 s, which was not
  examined. With this fix and smaller segments, 3 of 12 runs failed.
- **Cost:** A host with a slow S3 link does not pass a node whose link is slower still.
- **Test:** `FailoverTest.DuplicatesNoReadOnceACongestedS3LinkHasBeenMeasured`.

## Rejected

Neither was committed.

- **`TCP_MAXSEG` for ordinary connections on a slow link.** I guessed that jumbo frames starve in a queue of small packets. At 1,400 bytes, a
  connection got about 25 KB/s. At 4 KiB, 3 to 14 transfers in a run took over 10 s, against 6 to 14 without it.
- **The late-job rule: no reserve after eight consecutive late arrivals of a job.** It took the background job for a backlog at the
  regional node. On the starved store, it cut the flood's rate to a quarter or less, and its shares were no more equal.

## Runs

These are all runs, three at a time on a shared machine of 32 cores. The load is the one-minute average at the start and at the end.
The limits are 30 s, 30 s, 15 s and 2. Violations are bold. The starved store did not run with only the kept code.

| Code | Fault | Seed | Load | Flood's wait (s) | Background wait (s) | Low-rate latency (s) | Mean / minimum | Other violation |
|---|---|--:|--:|--:|--:|--:|--:|---|
| Before | Link | 101 | 110, 100 | 13.5 | 19.0 | 6.0 | 1.1 |  |
| Before | Link | 103 | 96, 112 | 12.6 | **31.5** | 11.1 | 1.3 |  |
| Before | Link | 111 | 96, 109 | 13.0 | **41.7** | 11.2 | 1.7 |  |
| Before | Starved | 111 | 110, 100 | 6.3 | 4.8 | 3.2 | 1.2 |  |
| Before | Starved | 112 | 110, 100 | 7.7 | 4.6 | 3.7 | 1.3 | **source requests/s after recovery: 488.8, limit 476.5** |
| **No failover on a congested link (kept)** | Link | 101 | 74, 40 | 13.1 | 25.0 | 7.1 | 1.0 |  |
| **No failover on a congested link (kept)** | Link | 103 | 80, 45 | 16.6 | 15.8 | 3.7 | 1.2 |  |
| **No failover on a congested link (kept)** | Link | 111 | 78, 45 | **32.0** | 24.3 | 7.0 | 1.1 |  |
| Kept code, segments of 4 KiB | Link | 101 | 114, 115 | 11.1 | 19.3 | 3.7 | 1.4 |  |
| Kept code, segments of 4 KiB | Link | 102 | 119, 135 | 14.9 | **35.4** | 6.4 | 1.1 |  |
| Kept code, segments of 4 KiB | Link | 103 | 102, 119 | 22.5 | 22.7 | 3.7 | 1.6 |  |
| Kept code, segments of 4 KiB | Link | 104 | 115, 148 | 16.1 | 22.3 | 6.5 | 1.1 |  |
| Kept code, segments of 4 KiB | Link | 105 | 135, 116 | 19.6 | **32.1** | 5.4 | 1.2 |  |
| Kept code, segments of 4 KiB | Link | 106 | 135, 116 | 12.7 | 19.8 | 3.7 | 1.3 |  |
| Kept code, segments of 4 KiB | Link | 107 | 148, 108 | 12.9 | **49.0** | 5.8 | 1.2 |  |
| Kept code, segments of 4 KiB | Link | 111 | 102, 124 | 16.6 | 20.7 | 4.9 | 1.5 |  |
| Kept code, segments of 4 KiB | Link | 112 | 124, 135 | 13.8 | 20.7 | 4.9 | 1.2 |  |
| Kept code, segments of 4 KiB | Link | 108 | 116, 78 | 17.1 | 22.4 | 4.3 | 1.2 |  |
| Kept code, segments of 4 KiB | Link | 109 | 116, 80 | 21.3 | 20.8 | 6.1 | 1.3 |  |
| Kept code, segments of 4 KiB | Link | 110 | 105, 74 | 15.1 | 24.7 | 3.8 | 1.3 |  |
| Late-job rule, segments of 1,400 bytes | Link | 101 | 138, 90 | 14.0 | **67.7** | 2.3 | 1.3 |  |
| Late-job rule, segments of 1,400 bytes | Starved | 111 | 112, 68 | 16.8 | 6.0 | 6.9 | 1.6 |  |
| Late-job rule, segments of 1,400 bytes | Starved | 112 | 109, 70 | 6.8 | 8.6 | 7.5 | 1.5 |  |
| Kept code, late-job rule | Link | 111 | 90, 126 | 11.2 | **59.2** | 7.0 | 1.1 |  |
| That, with segments of 2,800 bytes | Link | 103 | 122, 114 | 12.0 | **52.1** | 4.5 | 1.1 |  |
| That, with segments of 2,800 bytes | Link | 111 | 68, 105 | 12.1 | 20.6 | 4.1 | 1.1 |  |
| That, with segments of 4 KiB | Link | 111 | 70, 104 | 12.6 | 19.3 | 3.6 | 1.4 |  |

## What remained

[s3-overload-unequal-shares.md](s3-overload-unequal-shares.md) has the later fixes and runs.

- **A job without a backlog can lose its reserve.** The later parts of a long read arrive late, and probably also the reads that waited
  for a checksum table. Five in one flow of the regional node move the flow to small receive windows, until none is late. Reads of
  0.2 to 0.3 MB then took 13 to 23 s. Both the 35.4 s and the 49.0 s had this. Measuring only the lateness that the job's own
  windows cause is untried.
- The 32.1 s was a read through the gateway, whose last part seems to have started only after 17.6 s.
- Two slots for a backlog, in place of three, were not measured again.
- **On the starved store, a host's share follows its own node's rate:** 153, 52, 89 and 47 reads by node, and 159, 59, 79 and 89 by host.
  Windows change only multiplicatively, so nothing makes those of different nodes converge. A target that rises as the window falls is untried.
