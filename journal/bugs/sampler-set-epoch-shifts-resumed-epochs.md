# A loop with `loader.sampler.set_epoch` resumed in other epochs

- **Found by:** A model-run test.
- **Symptom:** A plain loop that resumed from an epoch's last step trained one more epoch. Under Fabric, the same loop skipped epochs after a resume.
- **Cause:** Every call counted as Fabric's pass counter, which restarts at 0 and is therefore relative to the loaded state. A program's value is the epoch itself.
- **Fix:** Outside a running `Trainer`, only a call from Lightning's `_set_sampler_epoch` is a counter. Any other call selects the epoch as `loader.set_epoch` does, and still repeats an unfinished pass.
- **Cost:** The distinction depends on a private function name; the Fabric tests fail if it changes. A loop that loads a state but restarts its own epoch counter now gets empty passes for the finished epochs, as with `loader.set_epoch`.
- **Test:** `test_loop_that_selects_epochs_on_the_sampler_resumes` in `test_framework_epochs.py`.
