# An example batch after `set_epoch` was omitted

- **Found by:** A model-run tester.
- **Symptom:** After `loader.set_epoch(5)`, a callback read one batch in `on_train_start`. The epoch had 3 of 4 batches and no
  validation.
- **Cause:** That hook precedes our callback's, which began to watch for such passes.
- **Fix:** [Passes of hooks are recognized by their callers](example-batch-in-lightning-hook-omits-samples.md).
- **Cost:** That of the linked fix.
- **Test:** `test_example_batch_after_set_epoch_consumes_nothing` in `test_framework_epochs.py`.
