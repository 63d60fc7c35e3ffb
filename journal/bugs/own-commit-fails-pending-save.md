# A commit that is no checkpoint failed a pending save

- **Found by:** A model-run tester.
- **Symptom:** A queued `async_save` raised `ConflictError` after its own process had added `eval.json` to the dataset. e71df29
  saved it.
- **Cause:** The check for a successor's save counted every complete version that this process had not saved.
- **Fix:** It counts a version only if its `.metadata` differs from each one that this process has saved or loaded, and from that
  of the version before the call.
- **Rejected:** The first attempt counted only versions with `is_checkpoint`, and [missed a published
  directory](pending-save-replaces-published-checkpoint.md).
- **Cost:** A hash of the metadata at each save and load, and a read of it for each version that follows the call. If retention
  has deleted the earlier version and the process has neither saved nor loaded it, the save is still refused.
- **Test:** `test_commit_of_another_key_does_not_fail_a_pending_save` in `test_checkpoints.py`.
