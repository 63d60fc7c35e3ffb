# A reloaded loader ignores a state from within an earlier epoch

- **Found by:** A model-run tester.
- **Symptom:** With `limit_train_batches` and `reload_dataloaders_every_n_epochs=1`, `train_dataloader` loads the previous loader's state into the
  new one, so that short epochs continue one pass. Of 32 samples, 4 epochs had 20 distinct ones if each loader had a new dataset object, and 26 after a
  resume with one object. e71df29 has 20 in both cases.
- **Cause:** A loader that has no earlier epoch counter starts the trainer's epoch if that is later than the state's. A resume does so too.
- **Failed attempts:** Keeping the state of every reloaded loader fixed the first case. Keeping the program's state on a resume fixed the second.
  Each broke a program that is exact today: it loads its checkpoint's loader state in `train_dataloader`, and otherwise starts a new order in each
  epoch (`test_outdated_state_does_not_move_a_reloaded_loader`). After the first epoch, both programs have the same checkpoint and make the same calls,
  so a refusal would hit both too.
- **Workaround:** Use `max_steps` and `val_check_interval` instead of short epochs.
- **Test:** `test_reloaded_loader_of_a_new_dataset_continues_its_state` and `test_reloaded_loader_continues_its_state_after_a_resume` in
  `test_lightning_loader_states.py` are expected to fail.
- **Closed:** By [the rules of the trainer's position](../design/trainer-position.md): a loaded state overrides the counter, and both tests pass. The other program continues its state for one epoch, and is refused when it loads it again.
