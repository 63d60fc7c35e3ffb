# A new cluster swept a backup that was copied over its source

- **Found by:** a model-run tester.
- **Cause:** Its stamp was still there.
- **Fix:** Each collection compares the source's epoch. A copy in progress may have delivered blobs and no epoch, so the attempt ids
  of a new cluster end with six digits of its id, and it deletes no other blob.
- **Cost:** Three requests for each check. An attempt id has 56 random bits instead of 80. A cluster that an earlier release created has
  no suffix, because its stored blobs have none.
- **Tests:** DiskOfAnotherEpochIsNeitherSweptNorServed and `test_new_cluster_keeps_the_blobs_of_an_arriving_backup`.
