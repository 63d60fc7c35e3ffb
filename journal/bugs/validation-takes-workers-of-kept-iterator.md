# A kept iterator of a validation loader with persistent workers fails the fit

- **Found by:** A model-run tester.
- **Symptom:** `training_step` cycles the validation loader, and raises `ConflictError` after the first validation. No sample is repeated or omitted.
- **Cause:** Between validations that loader is not in use, so the pass takes its persistent workers. The validation takes them back.
- **Considered, not implemented:** Temporary workers for all such passes. `next(iter(validation_loader))` would then start workers in every step.
- **Workaround:** Iterate a loader of a `copy.copy` of the dataset, as the error says.
- **Test:** `test_training_step_cycles_a_validation_loader_with_persistent_workers` in `test_framework_epochs.py` is expected to fail without the copy.
- **Closed:** By [the rules of the trainer's position](../design/trainer-position.md): a live iterator keeps the persistent workers, and any other one starts its own. The test passes.
