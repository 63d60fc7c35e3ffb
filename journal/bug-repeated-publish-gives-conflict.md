# A repeated `publish --attempt` gave `conflict` instead of its version

- **Found by:** a model-run comparison of [the token fix](bug-repeated-commit-publishes-twice.md) with the manual's limits.
- **Symptom:** After a recovery, or after 10 minutes or more, the repeated command exited with 5 and named the version. Nothing was
  published twice.
- **Cause:** A new process must begin the draft and finish its writer again, and the records to compare those with were erased.
- **Fix:** Before it numbers an attempt with a chosen token, the commit stores the draft and a hash of each writer's name, content,
  expectations and originals in the source. The hashes of thousands of writers would exceed a version's record. A begin, a join or a finish
  that finds only the version reads that object.
- **Open:** Once the base is collected, the repetition cannot compute its changes again. Offering the committed version as the base
  would turn a repeated removal into `not_found`, and give a preview other content than the first run saw. The `conflict` names the version.
  It also remains for attempts that an earlier release has committed.
- **Cost:** One write to the source, and one permanent object, for each commit with a token.
- **Tests:** `CommitIsRepeatedAfterTheCatalogHasErasedItsDraft` and `test_repeated_commit.py`, in which
  `test_repeated_publish_command_succeeds_without_its_base` is expected to fail.
