# A restored validation loader that selects epoch 0 stayed empty

- **Found by:** The model-run tester `tconnectors`.
- **Symptom:** After a resume, every validation that called `set_epoch(0)` had no samples. e71df29 delivered all.
- **Cause:** A pass is empty if the loaded state has finished its epoch, and an empty pass kept that state.
- **Fix:** Selecting the same epoch again repeats it. The first pass is still empty: a training loop that restores its own counter
  makes the same calls with the same state, and [must not repeat that epoch](loader-position.md).
- **Cost:** The README lists the first pass, and the changelog has the upgrade step.
- **Test:** `test_restored_loader_repeats_an_epoch_that_is_selected_again` in `test_framework_epochs.py`. Its first pass is
  expected to fail.
