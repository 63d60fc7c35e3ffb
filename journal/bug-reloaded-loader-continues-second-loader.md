# A reloaded training loader continued a second loader of its dataset

- **Found by:** the model-run tester `tlast`.
- **Symptom:** With `reload_dataloaders_every_n_epochs=1`, `train_dataloader` returns a new loader of one dataset, and the module keeps a second one.
  If a hook loaded a state into the second, every later epoch repeated one order. e71df29 does not have that. If a step method read the second
  beyond the trainer's position, one epoch had 16 of 32 samples, as in e71df29.
- **Cause:** A new loader starts at its dataset's latest position, whichever loader has set it. The reloaded loader thus inherited
  the restored state, or the advanced cursor, and `continue_loader` kept both.
- **Fix:** When Lightning calls `train_dataloader` for a reload, the constructor of a loader makes the position of the replaced loader the dataset's latest one
  (`select_replaced_position`). A state that is loaded into the dataset, the replaced loader or the new loader still applies.
  `continue_loader` would be too late: by then, a state of the new loader is indistinguishable from an inherited one.
- **Cost:** A state that is loaded into any other loader no longer reaches the reloaded one.
- **Limits:** The rule needs exactly one replaced loader of the same dataset object, and a loader that is constructed within `train_dataloader`.
  Otherwise the bug is open, and no fix has been tried: `test_state_of_an_example_loader_does_not_reach_a_prebuilt_loader` is expected to fail.
- **Tests:** `test_state_of_an_example_loader_does_not_repeat_a_reloaded_epoch` and `test_support_loader_does_not_shorten_a_reloaded_epoch` failed
  without the fix. `test_reloaded_loader_applies_a_loaded_state` covers the states that still apply.
