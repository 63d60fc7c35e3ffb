# A reloaded training loader continues a second loader of its dataset

This bug is open, and no fix has been tried.

- **Found by:** the model-run tester `tlast`.
- **Symptom:** With `reload_dataloaders_every_n_epochs=1`, `train_dataloader` returns a new loader of one dataset, and the module keeps a second one.
  If a hook loads a state into the second, every later epoch repeats one order. e71df29 does not have that. If a step method reads the second
  beyond the trainer's position, one epoch had 16 of 32 samples, as in e71df29.
- **Cause,** from reading the code: A new loader starts at its dataset's latest position, whichever loader has set it. The reloaded loader thus inherits
  the restored state, or the advanced cursor, and `continue_loader` keeps both.
- **Possible rule:** A reloaded loader continues the loader that it replaces, unless the program has loaded a state into the new loader or the dataset itself.
- **Tests:** `test_state_of_an_example_loader_does_not_repeat_a_reloaded_epoch` and `test_support_loader_does_not_shorten_a_reloaded_epoch` are expected to fail.
