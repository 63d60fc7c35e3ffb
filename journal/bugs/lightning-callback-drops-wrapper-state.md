# The Lightning callback discarded a wrapper's state

**Found by:** a model-run tester.

**Symptom:** A resume through a forwarding wrapper repeated 32 of 80 samples and omitted 32.

**Cause:** The callback took the states from the checkpoint, found no loader of ours, and loaded nothing.

**Fix:** Every state that it takes is loaded. A wrapper that has the loader as an attribute and forwards its length and state gets
resume points too. They come from the wrapper's own state, since it may read ahead.

**Cost:** One `state_dict` call of such a wrapper for each step. The resume point has a new optional key, `states`.

**Test:** `test_wrapped_loader_resumes` in tests/python/test_lightning_loader_states.py.
