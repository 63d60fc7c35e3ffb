# Adding a dataset at an epoch's end skipped samples

**Found by:** a model-run tester.

**Symptom:** With 200 samples added, three datasets skipped 120, 40 and 40.

**Cause:** The old epoch's end became a position within the longer epoch, whose rest the next epoch then skipped.

**Fix:** A position at the end of the old epoch maps to the end of the new one. The callback puts its position into the state
before the load. It had moved the cursor afterwards, which also made a checkpoint from within a step unable to take new weights.

**Cost:** None.

**Test:** `test_each_source_continues_in_a_changed_mixture` in tests/python/test_lightning_loader_states.py.
`test_finished_epoch_stays_finished_in_a_larger_mixture` in tests/python/test_mixture.py.
