# A repeated `publish --attempt` gave `conflict` instead of its version

- **Found by:** a model-run comparison of [the token fix](repeated-commit-publishes-twice.md) with the manual's limits.
- **Symptom:** After a recovery, or after 10 minutes or more, the repeated command exited with 5 and named the version. Nothing was
  published twice.
- **Cause:** A new process must begin the draft and finish its writer again, and the records to compare those with were erased.
- **Fix:** Before it numbers an attempt with a chosen token, the commit stores the draft and a hash of each writer's name, content,
  expectations and originals in the source. The hashes of thousands of writers would exceed a version's record. A begin, a join or a finish
  that finds only the version reads that object.
- **A collected base:** The repetition then runs without a base. It uploads the files that the first run reused, accepts every removal, and its
  finish compares the result. A client of an earlier release does not set `allows_collected_base`, and gets the `conflict` at its begin.
- **Open:** A mirror, a copy and a preview read the base, so they give a `conflict` that names the version, as does a join by handle. Offering the
  committed version as the base would give them other content than the first run saw. The `conflict` also remains for attempts that an earlier release has committed.
- **Cost:** One write to the source, and one permanent object, for each commit with a token.
- **Tests:** `CommitIsRepeatedAfterTheCatalogHasErasedItsDraft` and `test_repeated_commit.py`, in which
  `test_repeated_mirror_succeeds_without_its_base` is expected to fail.
