# The `LearningRateFinder` callback omits or repeats batches

- **Found by:** A model-run tester.
- **Symptom and cause:** A fit of 12 batches trains on:
  - 10, if the finder runs in `on_train_epoch_start` of epoch 0, and a validation loader has the training dataset. The cause was not traced.
  - 11, if it runs in that hook of epoch 1, and reloads return loaders that were constructed in advance. The finder crosses a reload, and `rewind_tuning`
    rewinds only its last loader.
  - 15, if the stock callback runs on a resume within an epoch, with a wrapped loader and reloads. `on_train_epoch_start` then follows the restore, and
    `_set_wrapped_epochs` moves to the epoch's start.
- **Failed attempt:** Calling `_set_wrapped_epochs` in that hook only for changed loaders fixed the third case alone, and broke fits without a finder.
  With `reload_dataloaders_every_n_epochs=2` and `limit_train_batches`, every second epoch of a wrapped loader continued the previous one.
- **Workaround:** Run the finder only before the first `fit`.
- **Test:** `test_learning_rate_finder_keeps_the_batches` in `test_framework_epochs.py` is expected to fail for all three.
- **Closed:** By [the rules of the trainer's position](../design/trainer-position.md): the finder removes the callback, so its steps move nothing. All three pass.
