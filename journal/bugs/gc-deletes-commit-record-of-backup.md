# On a full source, `gc` could delete a commit record of a restored backup

- **Found by:** a model-run review, which disabled each guard of the collector and wrote a test for those without one.
- **Symptom:** If a backup replaced a full disk during a collection, it could lose the commit record of a version that was deleted
  after the backup. It was seen only in the simulation.
- **Cause:** On a full source, the collector deletes a commit record to make space for its successor. It checked the disk once
  before that request, which is retried for `retry_timeout`. Only the deletion of a blob checked it before each attempt.
- **Fix:** Each attempt to delete a record of the stamp's epoch checks the stamp too.
- **Cost:** One more source request for each such record.
- **Test:** `SourceIdentityRaceTest.BackupThatReplacesAFullDiskDuringACollectionKeepsItsRecords`.
