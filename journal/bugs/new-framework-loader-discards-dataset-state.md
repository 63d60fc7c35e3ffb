# A new loader under a framework ignored its dataset's state

**Found by:** a model-run tester.

**Symptom:** After `dataset.load_state_dict`, a new loader under Fabric or a `Trainer` repeated 16 of 40 samples.

**Cause:** If an earlier loader had run under a framework, `set_epoch` took the restore for that loader's and cleared it.

**Fix:** The special case is deleted. A pass, or the callback's resume, already clears a restore that it consumes.

**Cost:** None.

**Test:** `test_new_loader_continues_the_state_of_its_dataset` in tests/python/test_framework_epochs.py.
