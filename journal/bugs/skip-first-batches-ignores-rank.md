# `skip_first_batches` on an unprepared loader gave each rank all samples

**Found by:** a model-run tester.

**Symptom:** Both ranks got the same 360 samples instead of 160 each.

**Cause:** The public `batch_sampler` has the batches of all ranks, for `prepare` to divide.

**Fix:** With several ranks, its first batch is refused unless Accelerate's active loader has this dataset.

**Cost:** That refusal. It depends on `GradientState.active_dataloader`, and refuses if that is unset.

**Test:** `test_skipping_batches_of_an_unprepared_loader_is_refused` in tests/python/test_framework_epochs.py.
