# An etcd rollback undid an acknowledged abort

- **Found by:** a model-run tester.
- **Symptom:** After etcd and the metadata nodes restarted on disks from before an abort, another writer committed the draft, and
  retention deleted the valid version.
- **Cause:** Only the next collection wrote the draft's record to the source, so nothing showed the rollback.
- **Fix:** An abort writes that record before it is acknowledged, also when it is repeated.
- **Rejected:** Omitting the record for a draft with one writer: the service cannot know who has the handle.
- **Cost:** One source write for each abort. In a source outage an abort takes effect in the catalog but gives a retryable error.
  The implicit abort then delays a Python exception by 5 s, and an interrupted command by 10 s.
- **Test:** `RollbackTest.AbortedDraftDoesNotCommit`.
