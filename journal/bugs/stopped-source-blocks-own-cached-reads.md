# A process's waiting reads blocked its cached reads in a source outage

- **Found by:** the model-run work on [the same fault between jobs](stopped-source-blocks-cached-reads-of-other-job.md).
- **Symptom:** With the source paused or killed, a process started a read of 48 MiB that no cache had. Its next read, of a warmed
  object of the same version, got no bytes in 30 s.
- **Cause:** The first read held every slot of the job's read window, in the client and in its node. Only a hit in the host's
  memory needs no slot.
- **Fix:** Once the window has granted nothing for 1 s, and the engine's own source reads have had no response for 1 s, each
  waiting demand read asks its host's node, the owner and the regional node which blocks they retain. If they have all of them, it
  moves to a separate window for hits. A job has 64 queries at a time, and a negative one is repeated with a backoff.
- **Rejected:** Racing the two windows with `WhenAny` reordered the chunks of a stripe, so 16 stripes took 21 source requests.
  `FairQueue` therefore starts the check only for a request that waits.
- **Cost:** A timer for each waiting read, up to 16 MiB more in transit for each engine, and up to three small requests for each
  query. The first hits of an outage wait about 1 s. Prefetches, and blocks that a node holds without retaining them, still wait.
- **Test:** `test_reads_that_wait_for_a_stopped_source_do_not_block_cached_reads_of_their_version` and
  `OverloadTest.ClientReadsHitsPastItsOwnFullWindowWhileTheSourceIsStopped`.
