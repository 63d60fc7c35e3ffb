# A stateful Accelerate loader with `dispatch_batches=True` repeated or omitted samples

- **Found by:** A model-run fixer, who resumed two processes from every step, with and without workers, `drop_last` and dispatching.
- **Symptom:** With `use_stateful_dataloader=True` and `dispatch_batches=True`, a resume restarted its epoch, also from the last batch, or found
  a corrupt `dl_state_dict.bin`. From rank 0's state, a resume with workers omitted one batch, and one without workers omitted most of an epoch
  if it followed the last step but one.
- **Cause:** Only rank 0 reads, so the other ranks' states stay at the start, and `save_state` has all ranks write one file. PyTorch's own datasets
  have the same result. Accelerate also corrects the state for its read-ahead only without workers. The last symptom was ours: the batch that was
  read ahead marked the pass as finished.
- **Fix:** With several processes, the first pass refuses that combination. The remedies in the error exclude the first two open cases below.
- **Failed attempt:** 3784094 moved the refusal into the loader's `state_dict`, so that programs that use no state could run. A model-run tester found a
  loss: `save_state` deletes the checkpoints beyond `total_limit` before it reads that state, so the refusal left only an incomplete checkpoint. It was
  reverted before any release.
- **Rejected:** Correcting rank 0's state, since another rank's still overwrites it. Refusing only the load: a run would save states that it cannot use.
- **Cost:** That refusal, also for a program that never resumes, and of the states that resumed exactly: rank 0's without workers, except from the last step but one.
- **Open:**
  - A state that an earlier release saved while dispatching omits samples in a loader that does not dispatch. It counts the batches of all processes. With
    two processes, the state after 3 steps equals a sharded loader's valid state after 6, so no load can distinguish them.
  - Accelerate 1.13's dispatcher raises `TypeError` for an empty pass of any dataset, as after `skip_first_batches` of a whole epoch.
- **Limit:** `skip_first_batches` returns a loader that is not stateful and has no reference to its original. Its pass runs, and the next pass of the
  original raises. A save before that pass completes.
- **Not a bug:** Without dispatching, a state from an epoch's last batch continues with the next epoch. torchdata gives no empty pass for it, with any
  dataset, so a loop must resume its own counter at the next epoch too.
- **Test:** `test_stateful_loader_resumes_from_the_last_batch_unless_it_dispatches`, `test_stateful_dispatcher_refuses_a_pass_but_no_save` and
  `test_stateful_dispatcher_loads_no_state` in
  `test_rank_agreement.py`. `test_sharded_loader_resumes_or_refuses_the_state_of_a_dispatcher` and `test_dispatching_loader_skips_a_whole_epoch` are expected to fail.
- **Control:** On one process, skipping a whole epoch of PyTorch's loader raises `ValueError`: `test_control_dispatcher_cannot_skip_a_whole_epoch`.
