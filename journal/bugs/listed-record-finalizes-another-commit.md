# An old catalog replaced an acknowledged version when the source was full

- **Found by** a model-run test.
- **Symptom.** etcd returned to disks with a pending commit whose number another commit had since used. That version got the failed commit's
  objects, and `gc` freed its own.
- **Cause.** If the roll-forward failed, the verifier finalized each pending change whose record's name was listed. Only the roll-forward
  compared contents.
- **Fix.** Both read the stored record, and mark the catalog as outdated if it is from another request. That covers deletions, pins and
  retention settings too.
- **Cost.** One read for each such change.
- **Tests.** `CommitRecordOfAnotherAttemptMakesTheCatalogOutdated` and `RetentionRecordOfAnotherRequestMakesTheCatalogOutdated`.
