# A hook's temporary loader made `fit` raise

- **Found by:** A model-run tester.
- **Symptom:** `fit` raised `ConflictError` after `on_train_start` had read one batch through a new loader of the training
  dataset. e71df29 trained.
- **Cause:** Undoing that pass counted as continuing another loader's position.
- **Fix:** It counts as replacing the position.
- **Cost:** None.
- **Test:** `test_indirect_example_batch_consumes_nothing` in `test_framework_epochs.py`.
