# An old disk with the current stamp lost a used attempt token

- **Found by:** a model-run tester, in the code. A model-run tester reproduced it once on real processes.
- **Symptom:** The source's disk was copied after a version's collection, and attached again 21 minutes later. `status` was healthy, and a
  repeated `publish --attempt` committed again as `latest`. The current disk had refused it.
- **Cause:** The erasure of a tombstone moved its token into the source without advancing the stamp, so the earlier disk passed for the current one.
- **Fix:** A tombstone is erased only after its token has been saved, the stamp has advanced, and the token has been found again. The collection
  does that at its end, and sets `is_token_stamped` in the tombstone. The erasure does it for the others: after a failure, a recovery or an upgrade.
- **Rejected:** Stamping only in the erasure is shorter. An idle cluster would then write stamps for 25 minutes after its last collection, and
  `recover` [refuses a backup of several endpoints](recover-refuses-backup-taken-during-pins.md) that overlaps two of them.
- **Other writes without a stamp:** An attempt's record precedes the stamp of its commit, and a recovery's tokens precede the first stamp of its epoch.
  The records of aborts, of reserved numbers and, on one endpoint, of collections repeat what the catalog has. Their loss matters only if the catalog is lost or old too.
- **Cost:** One stamp for each dataset in which a collection removes a version with a chosen token. A disk from just before that collection counts as old.
- **Tests:** `UsedTokenSurvivesADiskFromJustAfterItsCollection`, `UsedTokenSurvivesADiskFromJustBeforeItsCollection` and
  `ErasureStampsATokenThatItsCollectionCouldNotSave`.
