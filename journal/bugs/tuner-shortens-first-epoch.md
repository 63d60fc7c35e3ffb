# Lightning's tuner consumed training samples

**Found by:** a model-run lead, reproduced by the test below.

**Symptom:** After an `lr_find` or `scale_batch_size` that spanned epochs, training began within an epoch. A tuner within a
fit also changed the later samples.

**Cause:** The tuner trains without callbacks, and then restores a checkpoint that has no loader state, or that no
`on_train_start` applies.

**Fix:** A loader records where a `Trainer` without the callback began, and `on_load_checkpoint` returns it there. Within a
fit, that hook applies the resume point at once.

**Cost:** None.

**Test:** `test_tuner_consumes_no_samples` and `test_tuner_within_a_fit_consumes_no_samples` in
tests/python/test_framework_epochs.py.

**Rejected:** Recognizing the tuner by its `set_epoch` calls, which do not reach a wrapped loader.
