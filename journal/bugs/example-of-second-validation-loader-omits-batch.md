# An example batch of a second evaluation loader was omitted

- **Found by:** A model-run tester.
- **Symptom:** The second loader lacked the batch that an epoch-start hook had read.
- **Cause:** The first loader's first step ended the watch for every loader.
- **Fix:** [Passes of hooks are recognized by their callers](example-batch-in-lightning-hook-omits-samples.md).
- **Cost:** That of the linked fix.
- **Test:** `test_example_batch_of_a_later_prediction_loader_consumes_nothing` in `test_framework_epochs.py`.
