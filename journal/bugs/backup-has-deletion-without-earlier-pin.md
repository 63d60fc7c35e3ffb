# A backup had a deletion but not the pin that preceded it

- **Found by:** a model-run tester.
- **Symptom:** `pin create` and `delete` ran during the backup. After its restore, `gc` freed the pinned version.
- **Cause, fix, cost and test:** Those of [the late pin record](recover-during-restore-loses-named-pin.md).
