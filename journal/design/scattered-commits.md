# Appending scattered keys

## Problem

A commit of 9,400 keys that were scattered over 9.4 million took 758 s at 20 ms of source latency: 80 ms a key. Each key needs three leaves: the
base's in the merge, and the parent's and the result's in the validation. A cursor's read-ahead covers only consecutive pages, so these loads were serial.

## Options

| Option | Assessment |
|---|---|
| Read ahead among the children of the current index page | It has about 13 affected leaves, so a calculated 40 s for each of the three passes |
| A second cursor that runs ahead over the fragments | It reads every fragment twice, also in commits of millions of keys |
| Concurrent validation of key ranges | It changes the code that decides conflicts, and leaves the merge |
| **Take the keys from the fragments' leaves as their read-ahead delivers them** | Chosen. The merge and the validation keep their logic, and only get another page loader |

`PathPrefetcher` holds the paths to the next 512 leaves. Fragment leaves arrive in any order, so a lesser key displaces the greatest. A key in a
leaf that is already requested costs no lookup, so consecutive keys cost little. It also loads the leaves in which a key's directories would be
files, or names like `HASH/data` would stay serial.

Two other loads were wasted:

- A seek entered the next page even if that page's first key already gave the answer. No prefetch predicts that.
- The read-ahead loaded a second leaf after each scattered one, and then cancelled it. The test's 1,000 keys took 5,613 reads with it, and take
  fewer than 4,500 without, index pages included.

## Measurements

The commit of 9,400 keys into 9.4 million took 15.2 s instead of 758 s, with a median source latency of 20 ms and a p99 of 100 ms. That is one run, on
32 cores with a load average near 100. Its 28,200 leaf loads need a calculated 6 s at the source's concurrency of 128.

## Where the time goes

Later runs of that commit, on a busy Xeon. Each sends the source about 31,700 requests, and costs the metadata node 11 to 17 CPU s, of which 2.7 to 4.6 are on its event loop.
A cell has the commit's seconds, and in parentheses those that the loop waited for a core, from the thread's `schedstat`.

| Source latency | Load average 95 | 60 to 74 | 72 to 89, with the [semaphore](worker-wake-ups.md) |
|---|--:|--:|--:|
| None | 17.4 (8.9) | 3.4 (0.1) | 6.7 (3.1) |
| Constant 20 ms | 19.3 (9.5) | 6.6 (0.6) | 8.9 (2.9) |
| Median 20 ms, p99 100 ms | 21.3 (10.1) | 13.1 (1.6) | 12.6 (3.0), 12.7 (3.4) |

- A starved event loop explains the runs above 15 s: they are almost as slow without any latency.
- With enough CPU, constant latency comes close to the 5.0 s that a concurrency of 128 permits.
- The tail of the latency halves the rate. The validation sends about 3,000 requests a second with it and 5,300 without, although the mean latency rises by only 27%.
  That fits a window of 512 leaves that advances in key order, and so waits for its slowest load. The window's size was not varied.
