# A draft that a conflict had aborted committed after an etcd rollback

- **Found by:** a model-run tester.
- **Symptom:** The repeated commit became `latest`.
- **Cause:** Only an explicit abort wrote the draft's record to the source.
- **Fix:** A commit writes it too before it returns a permanent error for an aborted draft.
- **Cost:** One write for each conflict. While the source refuses it, the commit gives a retryable error.
- **Test:** DraftThatAConflictHasAbortedDoesNotCommit.
