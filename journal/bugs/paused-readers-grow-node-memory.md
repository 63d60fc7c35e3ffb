# Replies for paused peers had no common limit

- **Found by:** a model-run tester.
- **Symptom:** Each paused reader without a local node pinned 16 MiB of the owner. Sixteen filled its cache and 139 MiB of heap,
  against 10 MiB with the fix.
- **Cause:** A reply that was unsent for 200 ms released its permit, so that it would not delay others, and was then counted
  nowhere. Hits never had a permit.
- **Fix:** A permit is released only in exchange for a part of `FlowControl::unsent_bytes`, which is a quarter of the thread's
  memory. When that is full, a slow connection keeps its permits, and a blocked one has its requests declined through
  `ServerCall::Abort`.
- **Cost:** Under that pressure, a peer whose connection accepts no write for 200 ms uses its next hop. Hits and relayed blocks
  get 1 s, because writes are slow in a restore.
- **Test:** `OverloadTest.RepliesForPausedPeersShareOneLimit`.
