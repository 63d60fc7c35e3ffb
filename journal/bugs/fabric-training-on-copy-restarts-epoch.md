# Fabric training on a copy of a restored dataset restarted its epoch

- **Found by:** The model-run author of [the fix that caused it](evaluation-on-restored-copy-omits-samples.md).
- **Symptom:** A run that resumed at sample 12 on a `copy.copy` of its dataset repeated those 12 samples without an error.
- **Cause:** Every Fabric pass on a copy counted as an evaluation.
- **Fix:** Only a pass with gradients disabled does. Any other pass that starts within a copied epoch raises `ConflictError`,
  which names both remedies.
- **Rejected:** Continuing the epoch whenever gradients are enabled: that evaluation would omit samples.
- **Cost:** An evaluation that disables gradients only around its forward call is refused too.
- **Test:** `test_fabric_resumes_training_on_a_copy_only_from_its_own_state` in `test_framework_epochs.py`.
