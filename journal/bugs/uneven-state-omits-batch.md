# With unequal batch counts, a stateful Accelerate loader omitted an epoch's last batch

- **Found by:** A model-run tester.
- **Symptom:** Two processes with `use_stateful_dataloader=True`, `even_batches=False` and `drop_last=False` had 5 and 4 batches. From rank 1's state after
  step 4, rank 0 omitted its fifth batch.
- **Cause:** A state marks the pass as finished at the last batch of its own rank, and `save_state` has all ranks write one file.
- **Fix:** The first pass refuses a stateful loader whose batches do not divide among the processes. A refusal within the save would
  [delete checkpoints](stateful-dispatcher-repeats-epoch.md).
- **Cost:** That refusal, also for a validation loader and for a program that saves only between epochs. A pass shows neither.
- **Remedy:** The error first named only the dataset's `drop_last=True`, which has no effect with `world_size=1` when Accelerate shards the batches. It now
  names the loader's too.
- **Open:** [A pass that starts within an epoch](partial-epoch-state-omits-batch.md).
- **Test:** `test_stateful_loader_refuses_unequal_batch_counts` and `test_drop_last_in_dataset_and_loader_equalizes_batch_counts` in
  `test_framework_epochs.py`, which also run the remedies.
