# Prediction started within an epoch

**Found by:** a model-run tester.

**Symptom:** After validations with `limit_val_batches`, `Trainer.predict` on the same dataset returned 24 of 40 samples.

**Cause:** The callback rewound validation and test loaders, but not prediction loaders.

**Fix:** `on_predict_start` rewinds them too.

**Cost:** None.

**Test:** `test_prediction_has_all_samples_after_a_limited_validation` in tests/python/test_framework_epochs.py.
