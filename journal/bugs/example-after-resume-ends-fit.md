# An example batch ended a resumed fit without an error

- **Found by:** A model-run tester.
- **Symptom:** After a resume from an epoch's last validation, a callback called `next(iter(loader))` in `on_train_epoch_end`. `fit` returned
  without training on the remaining epochs.
- **Cause:** The resumed epoch had no batch left, so all passes were empty. Lightning's fit loop catches `StopIteration`.
- **Fix:** Only the trainer's pass is empty. A detached pass starts the next epoch.
- **Cost:** None.
- **Test:** `test_example_batch_after_a_resume_at_the_end_of_an_epoch` in `test_framework_epochs.py`.
