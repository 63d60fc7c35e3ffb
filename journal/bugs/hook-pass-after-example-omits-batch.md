# A hook's pass omitted an earlier hook's example batch

- **Found by:** A model-run tester.
- **Symptom:** A callback that computes statistics got 12 of 16 samples.
- **Cause:** Only the trainer's own pass undid those of hooks.
- **Fix:** Every pass of a trainer's loader does.
- **Cost:** None.
- **Test:** `test_indirect_example_batch_consumes_nothing` in `test_framework_epochs.py`.
