# A checkpoint mixed the loader states of ranks with unequal batch counts

- **Found by:** A model-run tester.
- **Symptom:** Two ranks read 81 samples in batches of 4 with `drop_last=False`, in one loop over all epochs. After 11 steps their cursors were (0, 81) and
  (1, 8). `torch.distributed.checkpoint` takes each key from any rank, and stored (0, 8), so the resume repeated epoch 0.
- **Cause:** The rank with fewer batches starts the next epoch one step early. From then on the job has not consumed a prefix of the order, so no state exists.
- **Fix:** After the last step that all ranks share, `state_dict` raises on every rank, except between passes. A loaded state aligns the ranks again.
- **Rejected:** Padding or dropping the last batch changes existing orders. A comparison in the checkpoint writer misses a save by rank 0 alone. Refusing the
  first pass stops evaluations, which are the main use of `drop_last=False`.
- **Cost:** A loop with a barrier after each epoch has aligned ranks, but each rank makes the same calls as in the other loop. Its saves within later epochs are refused too.
- **Lightning:** A `Trainer` has no save between passes, so every checkpoint after such a step is refused, on the ranks that had the additional batch.
- **Test:** `test_ranks_have_equal_states_after_each_step_or_all_refuse` and `test_ranks_with_unequal_batch_counts_have_a_state_between_passes`.
  `test_checkpoint_after_a_step_that_some_ranks_lack_is_refused` covers Lightning.
