# A reloaded training loader continued a second loader of its dataset

- **Found by:** a model-run tester.
- **Symptom:** With `reload_dataloaders_every_n_epochs=1`, `train_dataloader` returns a new loader of one dataset, and the module keeps a second one.
  If a hook loaded a state into the second, every later epoch repeated one order. e71df29 does not have that. If a step method read the second
  beyond the trainer's position, one epoch had 16 of 32 samples, as in e71df29.
- **Cause:** A new loader starts at its dataset's latest position, whichever loader has set it. The reloaded loader thus inherited
  the restored state, or the advanced cursor, and `continue_loader` kept both.
- **Fix:** When Lightning calls `train_dataloader` for a reload, the constructor of a loader makes the position of the replaced loader the dataset's latest one
  (`select_replaced_position`). A state that is loaded into the dataset, the replaced loader or the new loader still applies.
  `continue_loader` would be too late: by then, a state of the new loader is indistinguishable from an inherited one.
- **Cost:** A state that is loaded into any other loader no longer reaches the reloaded one.
- **Second fix:** That rule needed exactly one replaced loader, and a loader that is constructed within `train_dataloader`. The callback now keeps
  each dataset's latest training positions for the whole fit, and also selects one when the trainer receives an unread loader.
- **Open:** A loader of a new `copy.copy` of the dataset. A copy starts at its original's position, on which the trainer has never trained, so
  a second loader's state equals one that the program has loaded for the training.
  `test_state_of_an_example_loader_does_not_reach_a_reloaded_copy` is expected to fail.
- **Tests:** `test_state_of_an_example_loader_does_not_repeat_a_reloaded_epoch` and `test_support_loader_does_not_shorten_a_reloaded_epoch` failed
  without the fix. `test_reloaded_loader_applies_a_loaded_state` covers the states that still apply.
  `test_state_of_an_example_loader_does_not_reach_a_prebuilt_loader` and `test_reloaded_loaders_ignore_an_example_loader` failed without the second fix.
- **Closed:** By [the rules of the trainer's position](../design/trainer-position.md), which replace both fixes: during a `fit`, only a training loader or the dataset declares where a new loader starts. The copy's test passes.
