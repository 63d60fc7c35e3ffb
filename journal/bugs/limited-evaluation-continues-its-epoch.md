# An evaluation on a fixed number of batches got other ones each time

- **Found by:** A model-run test.
- **Symptom:** A loop called `loader.set_epoch(0)` and read four batches for each evaluation. Each continued the previous one, so a restarted job evaluated on other samples.
- **Cause:** `loader.set_epoch` keeps a position within the selected epoch.
- **Not fixed:** A training loop that reads its epoch in parts, or starts a new pass after an exception, makes the same calls and relies on that documented behavior. A restart of the epoch would silently repeat its samples, and a refusal would stop both programs. `loader.sampler.set_epoch(0)` repeats the pass.
- **Test:** `test_limited_evaluation_that_selects_one_epoch_repeats_its_batches` in `test_loader_calls.py`, an expected failure.
