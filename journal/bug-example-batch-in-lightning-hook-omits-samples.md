# An example batch in a Lightning hook was omitted from its epoch

- **Found by:** The model-run tester `tconnectors`.
- **Symptom:** After `next(iter(loader))` in an epoch-start hook, the epoch had 24 of 32 samples. Lightning never reached its last
  batch index, so it also skipped the validation.
- **Cause:** The trainer's pass continued where the hook's had stopped.
- **Fix:** From the start of an epoch or an evaluation until its first step, each pass undoes an unfinished earlier one.
- **Rejected:** Undoing finished passes too. Lightning cycles a loader that resumes at its end before the first step, and five
  resume tests failed.
- **Cost:** A hook's whole pass still ends the epoch, so the trainer reads all samples in the next epoch's order.
- **Test:** `test_example_batches_in_a_hook_consume_nothing` in `test_framework_epochs.py`.
