# A refusing source, or a lost peer, blocked cached reads in a source outage

- **Found by:** a model-run tester of the core.
- **Symptom:** While the source refused every request, a process with waiting reads got 53 of 96 cached chunks in 20 s. With the source
  paused, and a peer killed during a cached read, it got no further chunk from the healthy peers.
- **Cause:** Two gaps in the [window for hits](stopped-source-blocks-own-cached-reads.md). Each refusal counted as a response, so the
  source had not stalled. And a read kept its slot in that window after the caches had lost its blocks.
- **Fix:** A degraded source, or a node that reports one, also starts the queries. A read repeats its query when it gets the slot and
  each second after that, and releases the slot on a negative answer.
- **Failed attempt:** Testing only the engine's own source changed nothing. While its node reports progress, a client sends no source request.
- **Cost:** One more query for each hit in an outage, and queries while a window has stalled behind a slow link. A read that has released
  its slot waits outside every window, so each loss of a cache can add one window for hits to the bytes in transit.
- **Test:** `OverloadTest.ClientReadsHitsPastItsOwnFullWindowWhileTheSourceRefusesRequests` and
  `OverloadTest.HitsThatLoseTheirPeerDoNotBlockOtherHitsWhileTheSourceIsStopped`.
