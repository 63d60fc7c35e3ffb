# A checkpoint without a resume point omitted its unfinished step

**Found by:** a model-run tester.

**Symptom:** Two runs trained on 72 of 80 samples.

**Cause:** The inferred point followed the batch that had been fetched and not trained on.

**Fix:** The states move back by one batch if the saved position confirms the current batch size and world size. Otherwise the
resume is refused.

**Cost:** Such a checkpoint needs its original sizes.

**Test:** `test_checkpoint_without_a_resume_point_repeats_its_unfinished_step` in tests/python/test_lightning_loader_states.py.
