# A commit without a reply failed the next queued save

- **Found by:** A model-run review.
- **Symptom:** A save failed although its commit had taken effect. The save that was queued behind it raised `ConflictError`, and
  blamed another process.
- **Cause:** A process learned which versions were its own from the replies to its commits.
- **Fix:** The `save_id` in the metadata starts with a token of the calling process. The abort after a conflict also has the short
  timeout of other cleanups now, so a stopped source does not delay the error.
- **Cost:** `save_id` is no longer formatted as a UUID.
- **Test:** `test_commit_without_a_reply_does_not_fail_the_queued_save` in `test_checkpoints.py`.
