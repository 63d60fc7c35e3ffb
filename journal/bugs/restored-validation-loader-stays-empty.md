# A restored validation loader that selects epoch 0 stayed empty

- **Found by:** A model-run tester.
- **Symptom:** After a resume, every validation that called `set_epoch(0)` had no samples. e71df29 delivered all.
- **Cause:** A pass is empty if the loaded state has finished its epoch, and an empty pass kept that state.
- **Fix:** Selecting the same epoch again repeats it. The first pass is still empty: a training loop that restores its own counter
  makes the same calls with the same state, and [must not repeat that epoch](../design/loader-position.md).
- **Rejected:** A key in the state that marks a repeating loader: `dcp.load` refuses a stored state that lacks a current key, and a
  state from after the first evaluation would not have it. Repeating the epoch under `torch.no_grad()`: a job that collects
  activations also reads so, and would repeat an epoch. Refusing the empty pass: a loop that resumes at its saved epoch makes one in
  training and in validation, and is correct today. Both programs pass the same state and epoch, so any result is wrong for one.
  Refusing it only under `torch.no_grad()` would still stop that loop's validation at every such resume, and a finished inference job that
  selects epoch 0 to repeat nothing.
- **Cost:** The README lists the first pass, and the changelog has the upgrade step.
- **Test:** `test_restored_loader_repeats_an_epoch_that_is_selected_again` in `test_framework_epochs.py`. Its first pass is
  expected to fail.
- **Control:** torchdata's first pass after the state of a last batch is empty too: `test_control_pass_after_the_state_of_a_last_batch_is_empty`.
