# Range reads ignored a stored backup

- **Found by** a model-run tester.
- **Symptom.** A reader that uses `cat_ranges` mixed a backup's metadata with an unfinished save's shard.
- **Cause.** Only `open` redirected to the backup.
- **Fix.** Every read resolves its key in one function.
- **Cost.** None.
- **Test.** `test_stored_backup_loads_until_the_next_save` in `test_fsspec_checkpoint_overwrite.py`.
