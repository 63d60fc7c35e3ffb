# A state that was saved after a Fabric preview omitted that batch

- **Found by:** A model-run tester.
- **Symptom:** A run that resumed from its checkpoint of step 0 trained on 12 of 16 samples.
- **Cause:** The preview was undone only when the next wrapper started, and the state had the moved position until then.
- **Fix:** A state has the start of the pass if its wrapper no longer exists and delivered at most one batch.
- **Cost:** While the wrapper exists, its batch counts as trained, because a real first step makes the same calls.
- **Test:** `test_state_after_one_fabric_batch_omits_only_a_trained_batch` in `test_framework_epochs.py`.
