# A lost commit left its dataset without a version

- **Found by:** a model-run test.
- **Symptom:** With `--keep 1` and a lost commit record, `--accept-loss` restored no version, and the adoption freed the intact predecessor.
- **Cause:** The deletion that the lost commit had caused still applied.
- **Fix:** The merge pins the uncollected deleted versions below a lost commit. That includes explicit deletions, because a job may delete its previous checkpoint after each save.
- **Rejected:** Making them visible. A version that was deleted on purpose would become `latest`.
- **Cost:** Those versions stay until the operator releases their `recovered-ID` pins.
- **Test:** `LostCommitKeepsTheVersionsThatItHasReplaced`.
