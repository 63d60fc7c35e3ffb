# Passes of step methods over the training loader repeated the same samples

- **Found by:** A model-run tester.
- **Symptom:** `next(iter(train_loader))` gave all 32 calls of `validation_step` one batch. A `training_step` that cycled the training loader
  read each sample 1 to 38 times.
- **Cause:** Each [detached pass](hook-passes-move-trainer-position.md) started at the trainer's cursor, and ended with its epoch. A new
  loader of the training dataset undid the previous step's pass, as in a hook.
- **Fix:** Until the trainer reads or moves its loader, a step method continues the previous pass of a step method, and a hook continues after a
  hook's finished pass. A step method's new loader undoes nothing.
- **Rejected:** One lasting position for all detached passes. A whole pass would then omit the example batches of earlier epochs.
- **Cost:** No checkpoint has the position of a detached pass.
- **Test:** `test_passes_of_validation_steps_continue_each_other` and `test_cycled_training_loader_delivers_whole_epochs` in
  `test_framework_epochs.py`.
