# Prefetches of cached data wait behind a stopped source (open)

- **Found by:** the model-run work on the [window for hits](stopped-source-blocks-own-cached-reads.md), which left it as a limit.
- **Symptom:** With the source killed, a process prefetched 80 MiB that no cache had, and then an object that its peers had. No peer sent
  a block of it in 20 s. After 1 MiB of uncached data, they did. A read of the object succeeds in both cases.
- **Cause:** The earlier prefetches hold the slots of the version's prefetcher, the node's prefetch buffers and the job's prefetch window.
  Only demand reads move to the window for hits. Each prefetch expires 3 s after its deadline, and the cached ones expire with those before them.
- **Fix:** None. Two attempts failed. A fix would save a read only the latency of a peer.
- **Cost:** None.
- **Test:** `test_prefetches_that_wait_for_a_stopped_source_do_not_block_cached_ones`, whose larger case is a strict expected failure. With
  whole chunks it was not deterministic, because the cached object could get a slot between two expiries.

## Failed attempts

Neither was committed. Each figure is from one run on three hosts, with every range due at once. The first three give the time until a
peer sent a block of the cached object, within 16 s. In the last, the source was paused for 2 s at the start of a prefetch.

| Rule | After 24 MiB | After 80 MiB | After 200 MiB | Loaded after the pause |
|---|--:|--:|--:|--:|
| Unchanged | Never | Never | Never | 128 of 128 MiB |
| Prefetches also move to the window for hits | 2.0 s | 4.0 s | 10.1 s | 128 of 128 MiB |
| While the source is silent, a prefetch of uncached data ends | 0.3 s | 0.3 s | 0.3 s | **16 of 128 MiB** |

The first rule passes only the window, so each 64 earlier chunks still delay a prefetch by 3 s beyond its deadline. It would also add
queries to every job with a slow source. The second passes the test, but a short pause then discards the prefetches that a job needs most.
A complete fix would put those back into the version's queue, and keep the ones whose source is only slow. That is untried.

Two such designs were rejected on paper:

- **The client asks the owners which queued ranges they have, while its prefetches are stalled.** It cannot tell a stopped source from full buffers. Every host of a job that pauses
  its reads would then send up to 65,536 queries, to nearly as many owners in a large cluster.
- **The node refuses new prefetches of uncached data while its source is silent, and the client queues them again.** Silence is known only while a source request is waiting,
  and each such prefetch holds a slot. Cancelling those too would starve the prefetches from an S3 store with a latency above 1 s, which sends no heartbeats.

Prefetches run in deadline order, so the job is waiting for the uncached ranges before it needs the cached ones.
