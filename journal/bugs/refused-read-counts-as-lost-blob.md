# A refused read counted as a lost blob

- **Found by:** a model-run test.
- **Symptom:** A restore left a manifest without read permission. An open and the adoption advised deleting the intact version.
- **Cause:** The audit took every permanent error for damage.
- **Fix:** It uses `IsDamage`, as `verify` does, and returns any other error unchanged.
- **Cost:** None.
- **Test:** `FailedReadIsNoEvidenceOfDamage`.
