# A reloaded wrapper repeated epoch 0

**Found by:** a model-run tester.

**Symptom:** With `reload_dataloaders_every_n_epochs` and a wrapper, every epoch was the first, so a mixture never reached
some samples.

**Cause:** Lightning calls `sampler.set_epoch`, and a wrapper has no `sampler`.

**Fix:** When Lightning reloads loaders, the callback makes that call for the wrapped ones.

**Cost:** With `limit_train_batches`, such a loader omits the rest of each epoch, as an unwrapped one does.

**Test:** `test_reloaded_wrapper_has_the_epochs_of_its_loader` in tests/python/test_lightning_loader_states.py.

**Rejected:** Making the call without reloads too: those wrappers continue where a limited epoch stopped, and their stored
states would resume differently.
