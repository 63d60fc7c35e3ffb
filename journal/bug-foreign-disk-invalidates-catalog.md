# A foreign disk marked the catalog as outdated for good

- **Found by:** the model-run tester `operator`.
- **Cause:** Its roster's epoch number was taken for a takeover.
- **Fix:** See bug-foreign-disk-replaces-roster.md. That alone failed, because the open draft's retried upload reached the
  foreign disk. A retry checks the stamp first.
- **Cost:** One HEAD request for each retried upload, except to S3 or after an overload refusal.
- **Tests:** RosterOfAForeignDiskIsIgnored, RetriedUploadWaitsForTheRightDisk.
