# A dataset had no creator after the restore of a backup

- **Found by:** a model-run tester.
- **Symptom:** A dataset newer than the backup was published again. Any team could then publish to it, and its
  owner could not set its retention.
- **Cause:** The recovery reserved the lost version numbers, and only the commit of number 1 set the creator.
- **Fix:** The head records that all its numbers are reserved ones, and the next commit sets the creator.
  Setting it whenever it is empty was rejected, because any publisher could then take over a dataset that was
  created without credentials.
- **Cost:** None. As for a new dataset, the first publisher becomes the creator.
- **Test:** `test_restored_creator.py`.
