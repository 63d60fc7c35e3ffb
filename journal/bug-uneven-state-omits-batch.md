# With unequal batch counts, a stateful Accelerate loader omitted an epoch's last batch

- **Found by:** A model-run tester.
- **Symptom:** Two processes with `use_stateful_dataloader=True`, `even_batches=False` and `drop_last=False` had 5 and 4 batches. From rank 1's state after
  step 4, rank 0 omitted its fifth batch.
- **Cause:** A state marks the pass as finished at the last batch of its own rank, and `save_state` has all ranks write one file.
- **Fix:** The first pass refuses a stateful loader whose batches do not divide among the processes. A refusal within the save would
  [delete checkpoints](bug-stateful-dispatcher-repeats-epoch.md).
- **Cost:** That refusal, also for a validation loader and for a program that saves only between epochs. A pass shows neither.
- **Test:** `test_stateful_loader_refuses_unequal_batch_counts` in `test_framework_epochs.py`, which also runs both remedies.
