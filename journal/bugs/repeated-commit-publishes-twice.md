# A repeated attempt token published twice

- **Found by:** a model-run tester.
- **Symptom:** After `recover`, or after about 25 minutes, the same `publish --draft --attempt` command
  published its old content over a newer version.
- **Cause:** Only the draft's record had the token, and both a recovery and the expiry of tombstones remove
  that record.
- **Fix:** The version's record keeps a token that the user chose. Before the tombstone of a collected version
  is erased, its record is copied to `control/used-tokens/`, which no recovery replaces. A new attempt checks
  both.
- **Cost:** One permanent source object for each such version, and one source read when an attempt with a
  chosen token begins. Without the writers' records the content cannot be compared, so the repetition gives a
  `conflict` that names the version.
- **Test:** `LateRequestTest.CommittedTokenNeverBeginsAnotherAttempt`, `SerialOrderTest` and the chaos group
  `appends`.
