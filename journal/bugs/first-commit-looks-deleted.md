# The gateway took a dataset's first commit for a deleted version

- **Found by:** A model-run tester of the gateway's new answer for deleted versions.
- **Symptom:** On a recovered cluster, `latest` gave 409 while the first version was being committed, so boto3's `object_exists` waiter raised.
- **Cause:** The listing had no version, and the highest number that the recovery had skipped.
- **Fix:** The highest number is 0 until a dataset's first commit is visible, as it is without a recovery.
- **Cost:** A recovered dataset without any remaining record looks new during its next commit.
- **Test:** `test_first_commit_after_a_recovery_gives_404_until_it_is_visible`.
