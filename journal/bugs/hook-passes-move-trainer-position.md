# Passes of hooks and steps interfered with the trainer's pass

- **Found by:** A model-run tester, in four programs.
- **Symptom:** An example batch in `training_step` was omitted after a resume. `set_epoch` after an example omitted a batch of each
  epoch. An example with `persistent_workers=True`, and an iterator that a hook kept across epochs, failed the fit with `ConflictError`.
- **Cause:** A hook's pass moved the loader's position and took its workers, and the trainer undid the move later. Everything in between
  saw the moved position, and step methods were not recognized as callers.
- **Fix:** A pass that a hook or a step method starts on a loader in use is detached: it has its own cursor and temporary workers, so
  there is nothing to undo. A kept iterator also becomes detached once the trainer uses its loader, or a validation moves it. Snapshots remain for loaders
  that the trainer does not use yet, and restoring one applies a later `set_epoch` again.
- **Rejected:** Treating step methods as hooks for all loaders. `next(iter(validation_loader))` in `training_step`, as in bilevel
  optimization, would give the same batch in each step.
- **Cost:** Each detached pass starts its own workers.
- **Test:** `test_resume_after_the_training_step_has_read`, `test_set_epoch_after_an_example_batch_omits_nothing`,
  `test_example_batch_leaves_persistent_workers_to_the_trainer`, `test_hook_keeps_an_iterator_across_epochs` and
  `test_passes_in_the_sanity_check_consume_nothing`. `test_training_step_advances_the_validation_loader` covers the rejected design. All are in
  `test_framework_epochs.py`.
