# A checkpoint within an epoch's last step omitted manually accumulated batches

- **Found by:** A model-run tester.
- **Symptom:** With an accumulation of 4 and an exception in batch 8 of 8, the resume applied 16 of 32 samples.
- **Cause:** An epoch's last batch [always moved the resume point](manual-accumulation-omits-batches.md), and
  `trainer.is_last_batch` is true from its fetch on.
- **Fix:** It does so only after Lightning has processed it.
- **Cost:** None.
- **Test:** `test_checkpoint_before_the_last_step_repeats_the_accumulated_batches` in `test_lightning_loader_states.py`.
