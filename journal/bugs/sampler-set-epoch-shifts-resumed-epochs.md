# A loop with `loader.sampler.set_epoch` resumed in other epochs

- **Found by:** A model-run test.
- **Symptom:** A plain loop that resumed from an epoch's last step trained one more epoch. Under Fabric, the same loop skipped epochs after a resume.
- **Cause:** Every call counted as Fabric's pass counter, which restarts at 0 and is therefore relative to the loaded state. A program's value is the epoch itself.
- **Fix:** Outside a running `Trainer`, only a call from Lightning's `_set_sampler_epoch` is a counter. Any other call selects the epoch as `loader.set_epoch` does, and still repeats an unfinished pass.
  If the first such value after a load precedes the epoch of the last delivered batch, the program's counter has restarted, and its values stay relative.
- **Failed attempt:** Taking every value of a program as the epoch. A step loop whose counter restarts returned to finished epochs, so did a loop that had inspected a batch after the load, and a copy of a restored dataset evaluated no batch.
- **Cost:** The distinction depends on a private function name; the Fabric tests fail if it changes.
- **Still open:** With a state from the end of epoch 0, the value 0 may be restored or restarted. It counts as restored, so the first pass is empty, which was not so in ceeaef75. That affects a step loop, which gets `StopIteration`,
  and [a restored validation loader](restored-validation-loader-stays-empty.md). A batch that is inspected at an epoch boundary after the load makes a restored counter appear restarted: that batch is omitted and the epochs shift by one, as in ceeaef75.
- **Tests:** `test_loop_that_selects_epochs_on_the_sampler_resumes` and `test_restarted_sampler_counter_continues_a_loaded_state` in `test_framework_epochs.py`. `test_restarted_sampler_counter_continues_after_the_first_epoch` is an expected failure.
