# An index declared an unfinished save complete, or referred to removed parts

- **Found by** a model-run test.
- **Symptom.** With `--keep 1`, an index run during or after an unfinished save let retention delete the last whole copy. After a publish
  without a base during a long run, `build_index` returned a root whose parts were absent, or `None` although it was the only worker.
- **Cause.** The root's commit was rebased, but expected nothing that it derived from. It copied `is_partial` from the newest listed version
  that no index run had made, which retention may have deleted or a later commit superseded.
- **Fix.** The root expects its prefix and its index directory to be unchanged, and inherits `is_partial` in the service. It declares a
  version complete only if all data objects equal those of the newest complete version, and then expects the whole dataset. After a conflict
  the build scans what `latest` lacks, for up to 8 attempts. That also lets an equal, overlapping command succeed.
- **Rejected.** Progress commits that inherit `is_partial` need no proof, but each would displace a complete version from the retention.
- **Cost.** One more partial version for a run on a partial `latest`. A worker still cannot tell that a finished worker's parts were
  removed, and returns `None`.
- **Tests.** `test_index_does_not_complete_an_unfinished_save` and `test_parts_that_another_publish_removes_are_scanned_again`.
