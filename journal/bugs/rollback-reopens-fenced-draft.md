# An etcd rollback reopened a fenced draft

- **Found by:** a model-run tester, as a lead from reading the code.
- **Symptom:** After etcd returned to a state from before a draft name's reuse, the fenced attempt could
  commit.
- **Cause:** Only a collection wrote an aborted draft's record to the source, so nothing showed the rollback
  until then.
- **Fix:** A new attempt writes the record of the one that it fences before it is acknowledged.
- **Cost:** One source write for each reuse of an open draft's name. Such a rollback needs `recover`.
  Explicit aborts [followed later](aborted-draft-commits-after-etcd-rollback.md).
- **Test:** `LateRequestTest.FencedAttemptStaysFencedAfterARollback`.
