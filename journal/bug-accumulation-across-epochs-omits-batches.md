# A resume omitted gradients that manual accumulation carries into the next epoch (partly open)

- **Found by:** A model-run tester.
- **Symptom:** A module steps every 4 batches of an epoch of 10. With a resume at the epoch's end, 64 instead of 72 gradients were applied.
- **Cause:** A Lightning checkpoint has no gradients, and the resume point always moves past an epoch's last batch. PyTorch's own loader
  has the same result.
- **Fix:** On one device, the checkpoint stores the gradients that `manual_backward` has left at the resume point, unless a `step` has followed or the
  module has cleared them. They are copied before the next backward pass adds to them, because a resume reads that batch again.
- **Cost:** One copy of the gradients in such a checkpoint, and in host memory until the next step. A module that updates its parameters without
  `step`, and clears the gradients only in the next batch, has them in every checkpoint.
- **Rejected:** Reading those batches again would repeat the epoch's end, with its validation and scheduler step, and
  a checkpoint from early in the next epoch would resume in the previous one. A refusal would also hit modules that discard the remainder, which
  look the same at the checkpoint.
- **Open:**
  - Several processes. Under `no_sync` or sharding each rank has its own gradients, and gathering them would hang a save of one rank, as after
    an exception.
  - A checkpoint from `on_train_batch_end` or `on_train_epoch_end` that precedes a validation, or the end of the module's own hook of either name.
    A resume skips that code, and restoring gradients that it clears would apply them twice, or apply discarded ones. `ModelCheckpoint` saves after
    the module's `on_train_epoch_end`, so it is exact there.
  - `loss.backward()` instead of `manual_backward`, which calls no hook.
- **Workaround:** Also step if `trainer.is_last_batch`, as automatic optimization does.
- **Test:** `test_manual_accumulation_across_epochs_resumes`, `test_resume_restores_unapplied_gradients` and
  `test_resume_does_not_restore_cleared_gradients` in `test_lightning_loader_states.py`.
  `test_resume_restores_gradients_from_before_a_hook_of_the_module` is expected to fail.
