# After a restore and an erased etcd, a number got other content

- **Found by:** the model-run tester `operator`.
- **Cause:** No disk or process of the cluster knew the lost version.
- **Fix:** Open. That state equals a plain loss of etcd at the time of the backup, after which numbering must continue
  without a gap, so no rule serves both. The manual's procedure keeps etcd's data, which preserves the numbers.
- **Cost:** None.
- **Tests:** test_restore_without_the_catalog_reuses_no_number (expected to fail).
