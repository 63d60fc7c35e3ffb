# An example batch in a Lightning hook was omitted from its epoch

- **Found by:** A model-run tester.
- **Symptom:** After `next(iter(loader))` in an epoch-start hook, the epoch had 24 of 32 samples. Lightning never reached its last
  batch index, so it also skipped the validation.
- **Cause:** The trainer's pass continued where the hook's had stopped.
- **Fix:** The call stack shows whether a hook starts a pass. The trainer's next use of that loader undoes such passes. A loader
  that only hooks read advances as usual.
- **Rejected:** The first fix let each pass before the first step undo an unfinished earlier one. It missed hooks that run before
  our callback, and later evaluation loaders. It could not undo finished passes, because Lightning cycles a loader that resumes at
  its end.
- **Cost:** It depends on the names of three private Lightning functions, which the tests exercise.
- **Test:** `test_example_batches_in_a_hook_consume_nothing` and `test_loader_that_only_hooks_read_advances` in
  `test_framework_epochs.py`.
- **Replaced:** [The rules of the trainer's position](../design/trainer-position.md) need no search of the call stack. The trainer's batches in these tests are unchanged.
