# An example batch from another thread or package is omitted (partly open)

- **Found by:** The model-run tester `thooks`.
- **Symptom:** Two epochs trained on 24 of 32 samples if the hook was in a package named `loops`, or read its example in a pool
  thread.
- **Cause:** [The search of the call stack](bug-example-batch-in-lightning-hook-omits-samples.md) took any such package for
  Lightning's, and sees only the current thread.
- **Fix:** It compares the whole package name. The thread is open, and no fix was built: a wrapper's prefetch thread starts the
  trainer's own pass with the same stack.
- **Cost:** None.
- **Test:** `test_indirect_example_batch_consumes_nothing` in `test_framework_epochs.py`. Its thread case is expected to fail.
