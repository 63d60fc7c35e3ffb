# An empty rebased commit triggered retention

- **Found by:** a model-run tester.
- **Symptom:** Two writers without objects and without a base committed with `rebase`. The version duplicated the newest one, for
  which retention deleted the oldest.
- **Cause:** The service refused an empty commit only without a parent, and every rebased commit has one. The client checks only a
  sole writer.
- **Fix:** The service also refuses a draft without a base whose fragments are all empty.
- **Cost:** That commit gives `invalid_argument`.
- **Test:** `RebaseTest.CommitWithoutChangesAndBaseIsRefused`.
