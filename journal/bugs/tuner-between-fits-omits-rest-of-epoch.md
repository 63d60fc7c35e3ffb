# A tuner or an evaluation between two fits ended the interrupted epoch

**Found by:** a model-run tester.

**Symptom:** After a `fit` of 11 steps and `lr_find`, the next `fit` omitted batches 11 to 15. `validate` and `predict` on the training loader did the same.

**Cause:** Those passes leave the cursor in a later epoch, so `can_continue` concluded that the program had moved the loader on purpose.

**Fix:** The position records the epoch of its latest pass that was neither tuning nor evaluation, and a `fit` continues that epoch. The test also showed
that a tuner with a new loader was refused after epoch 0 for lack of the callback, so that check exempts tuners unless a state is loaded.

**Cost:** None. Stored states are unchanged.

**Test:** `test_later_fit_continues_the_epoch_after_other_passes` in tests/python/test_framework_epochs.py.
