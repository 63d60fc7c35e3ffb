# A refused commit kept its reservation

- **Found by:** a model-run tester.
- **Symptom:** A commit lost a race during a source outage of 20 s, and was then refused. The next publish took 43 s on a healthy
  cluster.
- **Cause:** The reservation was twice as long as the lost merge, outage included, and only a new version or an abort ended it.
- **Fix:** A refusal ends the commit's reservation. A first reservation is at most 5 s, which covers a commit that is paused or
  cancelled instead. Only a merge that outlasts its own reservation gets up to 60 s.
- **Cost:** A merge of over 5 s can lose one more race.
- **Test:** `RebaseTest.RefusedCommitReleasesItsReservation` and `SourceOutageDoesNotExtendTheReservationOfAPausedCommit`.
