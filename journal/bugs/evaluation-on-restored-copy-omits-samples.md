# An evaluation on a copy of a restored dataset omitted samples

**Found by:** a model-run tester.

**Symptom:** A `Trainer` and Fabric evaluated 20 of 32 samples on a `copy.copy` of a dataset whose loader had loaded a state.

**Cause:** The copy treated the state as loaded into itself. The test also showed that `copy.copy(loader.dataset)` copied only a proxy of the dataset.

**Fix:** A copied position is marked until it moves. An evaluation or a Fabric pass starts at the beginning of its epoch. The proxy copies its dataset.
Resetting every copy was rejected, because a `fit` or a plain loop on a copy would then repeat samples.

**Cost:** Fabric does not show whether a pass trains. [A later fix](fabric-training-on-copy-restarts-epoch.md) refuses a pass that may.

**Test:** `test_copy_of_a_restored_dataset_evaluates_all_samples` in tests/python/test_framework_epochs.py.
