# Late duplicates of a deletion, a commit, a draft and a recovery took effect

- **Found by:** a model-run tester, as a lead from reading the code, and a model-run review of every request
  that changes state.
- **Symptom:** A `delete` that was answered `not_found` deleted the version once it was published. A commit
  that was refused for an unfinished writer published later. A request to begin a draft fenced its successor
  after a recovery. A duplicate of `recover` aborted later drafts. A repeated finish with more expectations
  succeeded without them.
- **Cause:** None of these requests named the state that it applied to.
- **Fix:** A deletion names the highest version that its client has seen, a new draft the attempt that it
  fences, and a recovery the epoch that it replaces. Only the client's running call renews these. A draft
  stores the ids of its last 64 refused commit requests. Finishes and aborts already name their attempt, and a
  repeated collection is harmless.
- **Cost:** One more request for a deletion, a recovery, and a draft that fences another. One catalog write
  for a refused commit.
- **Test:** `LateDuplicateTest` and `LateRequestTest.RepeatedFinishCannotAddExpectations`.
