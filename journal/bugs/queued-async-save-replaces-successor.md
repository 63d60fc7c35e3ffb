# A queued save replaced its successor's checkpoint

**Found by** a model-run tester. The variant with a single delayed save was a lead of a model-run review.

**Symptom.** A paused job resumed with two pending saves. The second became `latest`, and retention deleted the
successor's checkpoint.

**Cause.** A commit detects changes since its draft began, and a save begins its draft only after staging, earlier saves
and a collective.

**Fix.** The coordinator lists the versions before it waits, and again once the draft exists. A complete version that is
new in the second listing, and that this process did not save, is a conflict. Because the first listing can be delayed
too, so is one whose publish time is after the call.

**Cost.** Two listings a save.

**Test.** `test_queued_save_does_not_replace_another_jobs` and `test_save_whose_first_request_is_delayed_conflicts`.

This fix read the time of the call from the host's clock, which was [a bug of its own](wrong-clock-lets-delayed-save-replace-successor.md).

[One rule](../design/checkpoint-conflicts.md) has since replaced both fixes.
