# A checkpoint let retention delete the only whole copy of another save

- **Found by** a model-run test.
- **Symptom.** With `--keep 1`, a zarr overwrite was killed and the job then stored `last.ckpt`. Every remaining version had a mixed array.
- **Cause.** A checkpoint counted as complete for every file of its version.
- **Fix.** A record has a hash of the keys that it replaced. Until a mark follows, retention keeps the versions around each file's first and
  last overwrite. The [design](../design/partial-version-retention.md#a-checkpoint-beside-another-save) has the rejected rules, and the
  earlier proof's wrong assumption was that a log must hold every checkpoint.
- **Cost.** Up to two more checkpoints for each rewritten file. Overwrites that an earlier release committed have no hash, and are not
  protected.
- **Tests.** `test_checkpoint_keeps_the_whole_copy_of_another_save` and the two tests after it.
