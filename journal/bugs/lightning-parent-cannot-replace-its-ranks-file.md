# A Lightning program could not overwrite the file that its own `fit` had saved

- **Found by:** A model-run test of an unreleased fix.
- **Symptom:** With `ddp_fork`, `trainer.save_checkpoint` on `last.ckpt` raised `ConflictError` after the second `fit`.
- **Cause:** The launching process kept the baseline of its first save, and did not learn of its ranks' files.
- **Fix:** Its first save after each launch takes a new baseline, as the ranks do. That covers `ddp_spawn` too.
- **Rejected:** A reset at each fork. A `DataLoader` also forks, and `ddp_spawn` runs no fork hook.
- **Cost:** Like any first save, that one replaces a file that a successor has written since the ranks ended.
- **Test:** `test_launching_process_replaces_only_the_files_of_its_ranks`.
