# `set_epoch` repeated an epoch that a state had finished

**Found by:** a model-run tester.

**Symptom:** Resumed passes had 40, 40 and 40 samples instead of 0, 0 and 36.

**Cause:** Only the cursor's own epoch counted as finished. An earlier one discarded the state.

**Fix:** Until a restored position is used, an earlier epoch gives one empty pass and keeps the position.

**Cost:** `set_epoch` directly after a load cannot rewind.

**Test:** `test_epochs_that_a_state_has_finished_are_empty`, `test_random_calls_give_the_batches_of_an_uninterrupted_run` in
tests/python/test_loader_calls.py.
