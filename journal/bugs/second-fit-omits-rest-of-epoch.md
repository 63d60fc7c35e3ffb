# A second fit skipped the rest of an interrupted epoch

**Found by:** a model-run tester.

**Symptom:** A `Trainer` that stopped at `max_steps` and was fitted again with a higher limit omitted 24 of 40 samples.

**Cause:** Lightning counts the interrupted epoch as complete, and the callback corrected that only in a checkpoint.

**Fix:** The callback restores its last resume point as it would a checkpoint's, if the loaders have the same order and the
program has not moved them.

**Cost:** The refusals of a checkpoint resume within an epoch apply too.

**Test:** `test_later_fit_continues_the_interrupted_epoch` in tests/python/test_framework_epochs.py.
