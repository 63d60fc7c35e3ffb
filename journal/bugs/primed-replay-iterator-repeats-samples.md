# The batches of `training_step` were undone if a hook had started their pass

- **Found by:** A model-run tester.
- **Symptom:** A hook requested the first batch of a loader that an earlier trainer had read, and `training_step` the others. Every epoch got
  the same samples.
- **Cause:** The pass remained an inspection while step methods read it, so the next pass undid it.
- **Fix:** A step method's request ends the inspection, except in the sanity check or from a new loader of the trainer's dataset.
- **Cost:** None.
- **Test:** `test_training_step_consumes_a_pass_that_a_hook_has_started` in `test_framework_epochs.py`.
