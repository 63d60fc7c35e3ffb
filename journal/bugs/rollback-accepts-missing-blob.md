# `rollback` published a version with a missing blob

- **Found by:** a model-run tester, as a lead.
- **Symptom:** The rollback succeeded, and replaced an intact `latest` with a damaged one.
- **Cause:** A commit checked only the blobs of its writers.
- **Fix:** A commit on a base other than the newest version checks every blob of its result.
- **Cost:** Such a commit lists the version's blobs, as its first commit did.
- **Test:** `RebaseTest.RollbackToAVersionWithAMissingBlobIsRefused`.
