# After a restore and an erased etcd, a number got other content

- **Found by:** a model-run tester.
- **Cause:** No disk or process of the cluster knew the lost version.
- **Fix:** Open. That state equals a plain loss of etcd at the time of the backup, after which numbering must continue
  without a gap, so no rule serves both. The manual's procedure keeps etcd's data, which preserves the numbers.
- **Why no rule can exist:** Take a snapshot of the source at version N. In one history, etcd is then lost. In another, any number K of
  versions follows, every process that saw them ends, etcd is lost and the snapshot is restored. `recover` reads equal bytes in both,
  so it chooses the same next number. N + 1 is wrong in the second history, and any fixed gap is wrong for a larger K.
- **Considered, not built:** A gap of one number for each elapsed millisecond bounds K if the clocks are right, but adds millions
  to every dataset after each plain loss of etcd. A changed inode would limit that gap to copies, but misses snapshots and includes moved
  sources and staging clusters. A publisher could report its last number, which helps only if that process survives and commits first.
- **Cost:** None.
- **Tests:** test_restore_without_the_catalog_reuses_no_number (expected to fail).
- **Resolved:** [A recovery starts an unused range of numbers](../design/recovery-number-ranges.md), so it needs no evidence of the lost ones.
