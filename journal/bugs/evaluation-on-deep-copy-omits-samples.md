# An evaluation on a deep copy of a restored dataset omitted samples

- **Found by:** A model-run tester.
- **Symptom:** `Trainer.validate` read 12 of 16 samples.
- **Cause:** Only `copy.copy` [marked the position as copied](evaluation-on-restored-copy-omits-samples.md).
- **Fix:** `copy.deepcopy` does too.
- **Cost:** None.
- **Test:** `test_deep_copy_of_a_restored_dataset_evaluates_all_samples` in `test_framework_epochs.py`.
