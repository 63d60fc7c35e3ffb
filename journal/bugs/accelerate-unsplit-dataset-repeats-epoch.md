# A dataset that only Accelerate splits repeated an epoch

**Found by:** a model-run tester, as a lead that the fix's test then reproduced.

**Symptom:** With `world_size=1` on two processes, a state from an epoch's last step repeated that epoch on one process.

**Cause:** Only the process with the epoch's very last batch marked its state as finished. A conversion of the state also assumed
one process.

**Fix:** Both use Accelerate's process count.

**Cost:** Such a state has a new optional key, `process_count`.

**Test:** `test_accelerate_resumes_a_dataset_that_only_it_splits` in tests/python/test_framework_epochs.py.
