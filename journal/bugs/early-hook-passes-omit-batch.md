# Passes of early hooks omitted a batch

- **Found by:** A model-run tester.
- **Symptom:** After a whole pass in `setup` and two example batches, each from a new loader, epoch 0 had 36 of 40 samples. So had a
  whole pass in `setup` that followed an example.
- **Cause:** Each new loader remembered only the position before its own pass. A hook's pass
  [undid earlier ones](hook-pass-after-example-omits-batch.md) only on a loader that the callback had seen.
- **Fix:** A new loader inherits the position before all hooks' passes. A hook's pass also undoes the earlier ones before training or
  an evaluation has started, and on a new loader of a trainer's dataset.
- **Cost:** In those early hooks, repeated calls of `next(iter(loader))` give the same batch, also on a loader that no trainer uses.
- **Test:** `test_passes_of_early_hooks_consume_nothing` in `test_framework_epochs.py`.
