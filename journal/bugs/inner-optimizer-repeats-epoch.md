# A resume repeated the epoch if updates bypassed the optimizer's `step`

- **Found by:** A model-run tester.
- **Symptom:** With sharpness-aware minimization, which steps an inner optimizer, a checkpoint after batch 6 of 10 resumed at batch 0.
- **Cause:** [The detection of manual accumulation](manual-accumulation-omits-batches.md) saw gradients and no `step`.
- **Fix:** Until an optimizer of the trainer has stepped, a change of a parameter's version counter or sum counts as a step.
- **Rejected:** PyTorch's global step hook, or the version counter alone. Both miss an update through `parameter.data`.
- **Cost:** Sums of the parameters after each batch until that first `step`, so throughout the fit for such modules.
- **Test:** `test_update_without_an_optimizer_step_is_not_repeated` in `test_lightning_loader_states.py`.
