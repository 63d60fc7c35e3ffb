# A pending save replaced a checkpoint that `tidepool publish` had stored

- **Found by:** A model-run tester.
- **Symptom:** Step 200 was published between the call and the draft of the save of step 100. Step 100 became `latest`, and
  `--keep 1` deleted step 200.
- **Cause:** The check relied on `is_checkpoint`, which is only a cache hint.
- **Fix:** It [compares the metadata](own-commit-fails-pending-save.md).
- **Cost:** That of the linked fix.
- **Test:** `test_pending_save_does_not_replace_a_published_directory` in `test_checkpoints.py`.
