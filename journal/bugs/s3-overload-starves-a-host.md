# An overloaded S3 store starved one host (partly open)

- **Found by:** the chaos test's MinIO overloads, with seeds 101 to 112 chosen beforehand.
- **Symptom:** One host of the flood completed no read for 52.8 s while the others completed about three a second. On the slow
  link, another waited 32.1 s.
- **Cause:** Nodes served a job in deadline order. The starved host's first reads after the recovery had later deadlines than most
  of the other hosts' backlog, so its window had been full of reads that each older one overtook. On the slow link, two reads a
  thread gave the whole flood under one read a second.
- **Fix:** In `FairQueue`, a request that has been due and waiting for 5 s gets every second grant. The congestion window
  therefore uses deadline order again, which evens out the hosts' progress. A backlog keeps three reads while bodies take far
  longer than heads. The low-rate latency of 23.7 s led to [repeated reissues](s3-dead-connection-on-slow-store.md). The three
  changes were measured only together. **Afterwards the slow link still failed 4 of 12 runs, and the starved store 3 of 12.**
- **Cost:** A second map entry for each waiting request. The third read takes link capacity from other jobs, and may have
  lengthened the background wait; these runs are too few, and their loads too different, to tell.
- **Test:** `FairQueueTest.RequestsThatHaveWaitedLongAlternateWithOlderDeadlines` and
  `CongestionWindowTest.ABacklogKeepsThreeReadsOnASlowLink`. `test_overload_rules_hold_with_an_s3_source` is expected to fail, and
  runs only with `--runxfail`.

## Runs

Starved is `overload_cpu_starved_source`, and Link is `overload_refusing_source`. Three ran at a time on a shared machine of 32 cores.
The load is the range of the one-minute average. The limits are 30 s, 30 s, 15 s and 2, unchanged. Violations are bold.

### Before this fix

The code had the other S3 fixes of 9f331c6. The series was stopped after nine runs, to fix its failures.

| Fault | Seed | Load | Flood's wait (s) | Background wait (s) | Low-rate latency (s) | Mean / minimum | Other violation |
|---|--:|--:|--:|--:|--:|--:|---|
| Starved | 101 | 35-72 | **52.8** | 12.4 | 8.9 | **4.6** | **source requests/s after recovery: 341.2, limit 317.9** |
| Starved | 102 | 36-63 | 8.9 | 8.4 | 5.9 | 1.1 |  |
| Starved | 103 | 37-63 | 10.4 | 11.6 | 7.3 | 1.2 |  |
| Starved | 104 | 50-63 | 22.9 | **32.3** | 6.5 | 1.3 |  |
| Link | 101 | 35-72 | 22.2 | 26.5 | 4.8 | 1.5 | **source requests/s after recovery: 366.1, limit 332.8** |
| Link | 102 | 35-72 | 22.6 | 23.3 | **23.7** | 1.6 |  |
| Link | 103 | 36-63 | **32.1** | 17.5 | 7.1 | 1.5 |  |
| Link | 104 | 50-63 | 13.8 | 15.0 | 6.1 | 1.3 |  |
| Link | 105 | 50-64 | 17.0 | 24.4 | 8.8 | 1.1 |  |

### One trial of the fix, on other seeds

| Fault | Seed | Load | Flood's wait (s) | Background wait (s) | Low-rate latency (s) | Mean / minimum | Other violation |
|---|--:|--:|--:|--:|--:|--:|---|
| Starved | 201 | 56-95 | 3.9 | 4.9 | 4.3 | 1.2 |  |
| Link | 201 | 56-95 | 19.2 | 23.3 | 6.1 | 1.1 |  |
| Link | 202 | 56-95 | 16.3 | 16.2 | 5.2 | 1.2 |  |

### With this fix

Each seed ran once.

| Fault | Seed | Load | Flood's wait (s) | Background wait (s) | Low-rate latency (s) | Mean / minimum | Other violation |
|---|--:|--:|--:|--:|--:|--:|---|
| Starved | 101 | 68-88 | 9.1 | 6.3 | 5.1 | 1.9 |  |
| Starved | 102 | 56-97 | 6.9 | 12.2 | 5.6 | 1.1 |  |
| Starved | 103 | 53-97 | 21.9 | 9.2 | 11.5 | **2.1** |  |
| Starved | 104 | 46-72 | 11.5 | 22.5 | 10.6 | 1.2 |  |
| Starved | 105 | 82-129 | 15.1 | 9.2 | 7.1 | 1.6 |  |
| Starved | 106 | 88-129 | 17.4 | 19.4 | 11.5 | 1.4 |  |
| Starved | 107 | 98-133 | 12.7 | 17.4 | 6.8 | 1.4 |  |
| Starved | 108 | 62-105 | 10.2 | 16.2 | 11.6 | 1.3 |  |
| Starved | 109 | 63-102 | 8.2 | 11.0 | 7.7 | 1.2 |  |
| Starved | 110 | 65-82 | 14.5 | 10.8 | 9.7 | 1.3 |  |
| Starved | 111 | 49-75 | 8.8 | 7.2 | 6.5 | **2.0** |  |
| Starved | 112 | 51-75 | 5.3 | 7.9 | 5.7 | **2.1** |  |
| Link | 101 | 68-88 | 19.2 | **40.2** | 4.8 | 1.4 |  |
| Link | 102 | 68-88 | 18.4 | 24.8 | 6.2 | 1.5 |  |
| Link | 103 | 56-97 | 15.7 | **32.7** | 4.2 | 1.2 |  |
| Link | 104 | 45-68 | 14.2 | 18.6 | 5.9 | 1.7 |  |
| Link | 105 | 45-74 | 14.4 | 29.4 | 5.4 | 1.1 |  |
| Link | 106 | 82-129 | 17.1 | 25.7 | 7.1 | 1.3 |  |
| Link | 107 | 98-135 | 12.4 | 21.3 | 10.5 | 1.1 |  |
| Link | 108 | 98-135 | 17.1 | 17.1 | 6.0 | 1.3 |  |
| Link | 109 | 62-105 | 15.6 | 22.7 | 5.2 | 1.4 |  |
| Link | 110 | 62-83 | 16.5 | 16.8 | 4.2 | 1.2 |  |
| Link | 111 | 65-82 | 20.3 | **33.2** | 5.7 | 1.6 |  |
| Link | 112 | 51-75 | 22.3 | **30.4** | 4.9 | 1.1 |  |

## What remains

[Later traces](s3-overload-duplicates-reads.md#what-remained) show the causes of both failures.
