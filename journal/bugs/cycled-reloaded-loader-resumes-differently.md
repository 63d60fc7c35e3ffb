# A cycled and reloaded loader resumed differently

**Found by:** a model-run tester, as a lead that the fix's test then reproduced.

**Symptom:** The resumed run's batches differed from the uninterrupted run's.

**Cause:** A resume continued after the cycled epochs, while a reload returned to the trainer's epoch.

**Fix:** A reloaded loader with the same order continues after them too.

**Cost:** None.

**Test:** `test_cycled_and_reloaded_loaders_resume` in tests/python/test_lightning_loader_states.py.
