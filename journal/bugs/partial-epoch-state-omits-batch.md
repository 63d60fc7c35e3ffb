# A stateful Accelerate loader that starts within an epoch can omit its last batch

- **Found by:** A model-run tester.
- **Symptom:** Two processes have `use_stateful_dataloader=True`, `even_batches=False` and `drop_last=False`, with 12 samples and batch size 2. The dataset
  loads a state of another world size or batch size at position 3, which leaves 3 and 2 batches. From rank 1's state after step 2, rank 0 omits its third batch.
- **Cause:** The [refusal of unequal batch counts](uneven-state-omits-batch.md) counts the batches of a whole epoch, not those from the pass's cursor.
- **Failed attempt:** `_iterate_requests` passed its `request_count` to `_require_resumable_loader`. Without workers, both ranks then refused. But they refused
  the resume from position 3 itself, which delivers exactly the remaining samples, in a run whose whole epochs divide evenly. A pass does not show whether the
  program will save at its last full step. With a worker, nothing was refused, because `prepare` starts that pass before the loader is active.
- **Rejected:** A refusal within the save, which would [delete checkpoints](stateful-dispatcher-repeats-epoch.md).
- **Workaround:** Save only after that epoch, or set `drop_last=True` in both the dataset and the loader.
- **Test:** `test_stateful_loader_resumes_or_refuses_an_uneven_partial_epoch` in `test_framework_epochs.py` is expected to fail.
- **Closed:** Refused. `set_epoch`, which Accelerate calls before each pass, counts the batches from the cursor, also of a pass that `prepare` has started. That also
  refuses a run that would not have saved at that step. The test is now `test_stateful_loader_refuses_an_uneven_partial_epoch`.
