# One rank's preview moved it to another epoch

**Found by:** a model-run tester.

**Symptom:** After one rank called `loader.sampler.set_epoch(0)` and read a batch, the job raised `ConflictError`, or its epochs lacked up to 9 of 32 samples.

**Cause:** The fix for new Fabric wrappers advanced the epoch at every repeated `set_epoch(0)`.

**Fix:** Only a call from Fabric's wrapper continues an earlier counter. If that counter delivered just one batch, the next pass of any other wrapper
starts at that batch again.

**Cost:** Fabric's call and a program's have the same argument, so the wrapper is identified by its stack frame, which depends on a private class name.
The tests fail if that changes. A loop with a new wrapper for each pass of one batch needs `loader.set_epoch`.

**Test:** `test_repeated_sampler_epoch_repeats_an_unfinished_pass` and the two `test_preview_*` tests in tests/python/test_framework_epochs.py.
