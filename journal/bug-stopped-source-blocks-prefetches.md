# Prefetches of cached data wait behind a stopped source (open)

- **Found by:** the model-run work on the [window for hits](bug-stopped-source-blocks-own-cached-reads.md), which left it as a limit.
- **Symptom:** With the source killed, a process prefetched 80 MiB that no cache had, and then an object that its peers had. No peer sent
  a block of it in 20 s. After 1 MiB of uncached data, they did. A read of the object succeeds in both cases.
- **Cause:** The earlier prefetches hold the slots of the version's prefetcher, and those of the job's prefetch window. Only demand reads
  move to the window for hits.
- **Fix:** None, and none was tried. It would have to bypass those two queues and the prefetch buffers, and it would save a read only the
  latency of a peer.
- **Cost:** None.
- **Test:** `test_prefetches_that_wait_for_a_stopped_source_do_not_block_cached_ones`, whose larger case is expected to fail.
