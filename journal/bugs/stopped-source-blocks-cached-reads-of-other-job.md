# Jobs that waited for a stopped source blocked cached reads

- **Found by:** a model-run tester.
- **Symptom:** Nine versions waited for a paused source on one host, and that host could not read a fully cached checkpoint until
  the source returned.
- **Cause:** The jobs' windows filled the node's total read window, which had no reserve. The client timed out to the source, and
  tried no peer while its request to the node was open.
- **Fix:** The total window has reserved shares. Shares stop at 1.5 times the capacity, and the rest up to twice is for each job's
  first request, because seven jobs' shares could otherwise use it up. A client whose source is silent also asks the hop after its
  node.
- **Cost:** A node's local reads can hold twice as many bytes when many jobs are active. In a source outage, each waiting client
  fetch has one more request, within the owner's bound on requests. A process's own full window has
  [a separate fix](stopped-source-blocks-own-cached-reads.md).
- **Test:** `OverloadTest.JobsThatWaitForAStoppedSourceDoNotDelayAnotherJobsHits` and
  `ClientReadsHitsPastItsJobsFullWindowWhileTheSourceIsStopped`.

## The read engine's other permits

| Permit | Held while waiting for | Why it blocks no other job's read |
|---|---|---|
| A job's window | The total window, the fetch, the reply | It belongs to one job, and prefetches have their own |
| Fetch pacer | The fetch | It expires after 50 ms |
| Peers' misses, source reads | The source | Reserved shares. A queue without progress makes its requesters fail over |
| Peers' flash hits | The disk, the reply | It never waits for the source at first, and a blocked reply gives it up |
| Prefetch buffers, the announcement window | The fetch, the later read | Only hints wait for them. A read fetches its blocks itself |
