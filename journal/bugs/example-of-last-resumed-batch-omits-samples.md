# A hook that finished a resumed epoch omitted its samples

- **Found by:** A model-run tester.
- **Symptom:** The resumed epoch trained on the next epoch's first batch instead of its own last one.
- **Cause:** Only unfinished passes were undone.
- **Fix:** [Passes of hooks are recognized by their callers](example-batch-in-lightning-hook-omits-samples.md).
- **Cost:** That of the linked fix.
- **Test:** `test_whole_pass_in_a_hook_consumes_nothing` in `test_framework_epochs.py`.
