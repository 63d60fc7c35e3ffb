# One connection reset freed an intact snapshot

- **Found by:** a model-run test that reset the connection to the last holder during a restore.
- **Symptom:** The job restored an older version, and the running holder freed the snapshot.
- **Cause:** `PieceFetcher` gave up a holder after any error of a read or of its probe. The rank then rejected the snapshot as lost.
- **Fix:** A holder is given up if it answers that it lacks the piece, sends wrong bytes three times, or fails for 10 s. A probe reconnects every 250 ms in that time, while other holders get the reads.
  An overload or a denied permission keeps its error code, and is not reported as `unavailable`.
- **Cost:** If all holders of a piece have exited, the fallback takes 10 s, as it did for silent hosts. It was immediate.
- **Rejected:** A refused connection could count as proof of an exit, but a firewall or a proxy refuses too.
- **Test:** `PieceFetcherTest`.
- **What remains:** A reader that can open no socket for 10 s takes the holders for unreachable.
