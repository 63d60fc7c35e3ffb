# A repeated `publish --attempt` gives `conflict` instead of its version (open)

- **Found by:** a model-run comparison of [the token fix](bug-repeated-commit-publishes-twice.md) with the manual's limits.
- **Symptom:** After a recovery, after 10 minutes or more, or once its base is collected, the repeated command exits with 5 and names the
  version. So does a join by handle. Nothing is published twice. A repeated `commit` of an existing `Draft` does return its number.
- **Cause:** A new process must begin the draft and finish its writer again, and the records to compare those with are erased.
- **Fix:** None. An untested design: the version keeps its draft's owner and base, and a hash of each writer's content, expectations and
  originals. The service derives the committed draft from it, and compares a repeated finish with those hashes. The hashes of thousands
  of writers exceed a record, so they need a source object. A mirror cannot be repeated without its base.
- **Test:** `test_repeated_commit.py`, in which `test_repeated_publish_command_succeeds` is expected to fail.
