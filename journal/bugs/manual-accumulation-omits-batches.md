# With manual optimization, a resume omitted accumulated batches

- **Found by:** A model-run tester.
- **Symptom:** A module stepped its optimizer every 4 batches, and stopped after 6. With the resume, 36 of 40 samples reached the weights.
- **Cause:** [The fix for accumulation](lightning-resume-omits-accumulated-batches.md) depended on `accumulate_grad_batches`,
  which manual optimization forbids.
- **Fix:** A batch does not move the resume point if the optimizers' parameters have gradients and no optimizer has stepped. The last
  batch of an epoch always does, since a resume would otherwise repeat the epoch's end, with its scheduler step.
- **Rejected:** An unchanged `global_step` alone. It never changes with a raw optimizer or with updates that need no gradients, so
  those modules would repeat their whole epoch.
- **Cost:** A step hook on each optimizer during `fit`. A module that [carries gradients into the next epoch](accumulation-across-epochs-omits-batches.md), or whose optimizers
  accumulate over different batches, must save those gradients itself.
- **Test:** `test_manual_optimization_resumes_after_the_last_update` in `test_lightning_loader_states.py`.
