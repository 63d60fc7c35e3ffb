# A stateful Accelerate loader with `dispatch_batches=True` repeated or omitted samples

- **Found by:** A model-run fixer, who resumed two processes from every step, with and without workers, `drop_last` and dispatching.
- **Symptom:** With `use_stateful_dataloader=True` and `dispatch_batches=True`, a resume restarted its epoch, also from the last batch, or found
  a corrupt `dl_state_dict.bin`. From rank 0's state, a resume with workers omitted one batch, and one without workers omitted most of an epoch
  if it followed the last step but one.
- **Cause:** Only rank 0 reads, so the other ranks' states stay at the start, and `save_state` has all ranks write one file. PyTorch's own datasets
  have the same result. Accelerate also corrects the state for its read-ahead only without workers. The last symptom was ours: the batch that was
  read ahead marked the pass as finished.
- **Fix:** With several processes, the first pass refuses that combination, and names the two that resume exactly.
- **Rejected:** Correcting rank 0's state, since another rank's still overwrites it.
- **Cost:** That refusal, also for a program that never resumes.
- **Not a bug:** Without dispatching, a state from an epoch's last batch continues with the next epoch. torchdata gives no empty pass for it, with any
  dataset, so a loop must resume its own counter at the next epoch too.
- **Test:** `test_stateful_loader_resumes_from_the_last_batch_unless_it_dispatches` in `test_rank_agreement.py`.
