# A second fit rewound a loader that only hooks read

- **Found by:** A model-run tester.
- **Symptom:** A callback read a replay loader from `on_train_start` on. The second fit repeated all 20 replay samples of the first.
- **Cause:** [The fix for early hooks](early-hook-passes-omit-batch.md) let an early pass undo all earlier passes of hooks, also
  those during an earlier fit.
- **Fix:** An early pass undoes them only if all their batches were read in early hooks too.
- **Rejected:** Dropping the snapshots when a run starts or ends. An example of the training loader in `setup` of `validate` would then
  be omitted by the following `fit`.
- **Cost:** None.
- **Test:** `test_second_fit_continues_a_loader_that_only_hooks_read` in `test_framework_epochs.py`.
