# A commit that is no checkpoint failed a pending save

- **Found by:** The model-run tester `tconnectors`.
- **Symptom:** A queued `async_save` raised `ConflictError` after its own process had added `eval.json` to the dataset. e71df29
  saved it.
- **Cause:** The check for a successor's save counted every complete version that this process had not saved.
- **Fix:** It counts only versions with `is_checkpoint`, which `CheckpointWriter` and `publish --checkpoint` set and no later
  version inherits.
- **Rejected:** Comparing `.metadata` with the previous version's: retention may have deleted that version.
- **Cost:** A save replaces a checkpoint that was published without that flag between its call and its draft, as the later of two
  concurrent commits does.
- **Test:** `test_commit_of_another_key_does_not_fail_a_pending_save` in `test_checkpoints.py`.
