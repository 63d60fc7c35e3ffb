# A resume omitted a batch after a hook had read an example in the saved step

- **Found by:** A model-run tester.
- **Symptom:** A callback read an example in `on_train_batch_end`. The run trained on all 40 samples, and its resume on 36.
- **Cause:** The callback saved the position that the hook's pass had moved, and forgot such passes at the start of each step.
- **Fix:** The batches of hooks are undone before the callback records a position, and before the trainer's next batch. Each batch of
  a hook's iterator counts, since a hook may keep one across steps.
- **Cost:** A search of the call stack for each batch that a hook reads.
- **Test:** `test_resume_after_a_hook_has_read_within_a_step` in `test_framework_epochs.py`.
- **Replaced:** [The rules of the trainer's position](../design/trainer-position.md) need no search of the call stack. The trainer's batches in these tests are unchanged.
