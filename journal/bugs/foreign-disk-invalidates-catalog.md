# A foreign disk marked the catalog as outdated for good

- **Found by:** a model-run tester.
- **Cause:** Its roster's epoch number was taken for a takeover.
- **Fix:** See [foreign-disk-replaces-roster.md](foreign-disk-replaces-roster.md). That alone failed, because the open draft's retried upload reached the
  foreign disk. A retry checks the stamp first.
- **Cost:** One HEAD request for each retried upload, except to S3 or after an overload refusal.
- **Tests:** RosterOfAForeignDiskIsIgnored, RetriedUploadWaitsForTheRightDisk.
