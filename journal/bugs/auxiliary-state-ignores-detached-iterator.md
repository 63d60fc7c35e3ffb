# An auxiliary loader's state did not follow the iterator of `training_step`

- **Found by:** A model-run tester.
- **Symptom:** After `loader.sampler.set_epoch(1)`, a kept iterator continued epoch 0 while the state was in epoch 1. A resume omitted 80 of 128 samples.
- **Cause:** That call counted as a trainer's move, which [detaches the pass](hook-passes-move-trainer-position.md).
- **Fix:** Only the loaders of a running trainer detach their passes. Any other iterator raises `ConflictError` once `set_epoch` has moved its loader.
- **Cost:** Such a program must call `iter(loader)` again after `set_epoch`, or omit `set_epoch`.
- **Test:** `test_iterator_of_an_auxiliary_loader_raises_after_set_epoch` in `test_framework_epochs.py`.
