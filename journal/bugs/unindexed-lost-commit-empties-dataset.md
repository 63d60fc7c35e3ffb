# A commit that was lost with its index entry left its dataset without a version

- **Found by:** a model-run test of an [earlier fix](lost-commit-empties-dataset.md).
- **Symptom:** With `--keep 1`, no catalog, and neither the record nor the index entry of the last commit, the recovery restored no version, and the adoption freed the intact predecessor.
- **Cause:** The merge learned of lost commits only from the index.
- **Fix:** A retention never deletes the last version. If the last record is such a deletion, every recovery pins the dataset's uncollected deleted versions, unless an earlier one has pinned that version.
- **Rejected:** Comparing the number of later versions with the retention, which may have changed since the deletion. With a larger retention, a lost commit therefore goes unnoticed while a version stays visible.
- **Cost:** Those versions stay until the operator releases their `recovered-ID` pins.
- **Tests:** `ExpiryOfTheLastVersionProvesALostCommit`, `DeletionOfTheLastVersionIsNoEvidenceOfALostCommit`.
