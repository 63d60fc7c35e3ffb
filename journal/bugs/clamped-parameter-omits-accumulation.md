# An in-place change of a parameter counts as an optimizer step (open)

- **Found by:** A model-run tester.
- **Symptom:** With manual accumulation, `nn.Embedding(max_norm=...)` or `clamp_`, and a checkpoint before the first optimizer step of a `fit`,
  the resumed optimizer steps on 120 of 128 samples.
- **Cause:** Until that step, [any change of a parameter counts as one](inner-optimizer-repeats-epoch.md). A sum of NaN also counted as a
  change, which is fixed.
- **Considered, not implemented:** `parameter.clamp_` and `parameter.sub_(parameter.grad)` both leave gradients, a changed parameter and no call of
  `step`. Taking both for accumulation repeats the epoch of a module that updates its parameters itself, and a refusal would hit that module too.
  A test for changes in all parameters with gradients fails for a learning rate of 0, and for a model that is one embedding.
- **Failed attempt:** [Storing the unapplied gradients](accumulation-across-epochs-omits-batches.md) needs no identification of the change. But a
  resume then applied gradients that a later hook or validation clears, or applied them with a loss scale.
- **Workaround:** Save only after an optimizer step.
- **Test:** `test_resume_before_the_first_manual_step_omits_nothing` in `test_lightning_loader_states.py` is expected to fail for `clamped`.
- **Control:** With torchdata's loader, Lightning applies 20 of 30 samples, even without `clamp_`: `test_control_resume_omits_accumulated_batches`.
