# `restore` ignored a checkpoint that fsspec had copied

- **Found by:** A model-run tester, before the manager's release.
- **Symptom:** After `fs.put` of a manager's checkpoint, `restore` returned `None` without a warning. The job trained from the start, and its retention deleted the copy.
- **Cause:** A restore is never offered a partial version, and fsspec completes a version only for other checkpoint formats.
- **Fix:** Rank 0 refuses the restore if a partial `latest` has a header, or a `.metadata`, that the newest complete version lacks. The error names `mark-complete`.
- **Rejected:** Letting the header's key complete a version. A copy of one file at a time may store it first.
- **Cost:** One listing for each restore, and two opens if `latest` is partial. If the listing fails with a retryable error, the restore proceeds unchecked, so that a snapshot outlasts an outage.
- **Test:** `test_restore_refuses_a_copied_checkpoint_until_it_is_complete`.
