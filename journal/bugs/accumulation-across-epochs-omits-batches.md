# A resume omits gradients that manual accumulation carries into the next epoch (open)

- **Found by:** A model-run tester.
- **Symptom:** A module steps every 4 batches of an epoch of 10. With a resume at the epoch's end, 64 instead of 72 gradients are applied.
- **Cause:** A Lightning checkpoint has no gradients, and the resume point always moves past an epoch's last batch. PyTorch's own loader
  has the same result.
- **Considered, not implemented:** Reading those batches again would repeat the epoch's end, with its validation and scheduler step, and
  a checkpoint from early in the next epoch would resume in the previous one. Storing the gradients needs each rank's own, in each
  strategy's sharding. A refusal would also hit modules that discard the remainder, which look the same at the checkpoint.
- **Failed attempt:** fd3dfc8 stored the unapplied gradients of `manual_backward` in the checkpoint, on one device. A model-run tester found three
  regressions, so it was reverted before any release:
  - Under `16-mixed` the gradients include the loss scale. A resume at another precision applied them 65536 times too large, which destroys the weights.
  - A resume skips the code between its checkpoint and the next batch. If that code clears the gradients, the resume applied discarded batches, or applied
    batches twice. The attempt examined the module's hooks and the last validation, and missed callbacks, validations within an epoch, and a module
    that accumulates before it updates without `step`. No inspection shows what arbitrary hooks will do.
  - A parameter with another `grad_dtype` made every resume raise `RuntimeError`.

  It also still omitted the gradients of several processes, of `loss.backward`, of parameters that are unfrozen after `on_train_start`, and of an
  optimizer that accumulates while another one steps. Omitting a few batches is the milder error.
- **Workaround:** Also step if `trainer.is_last_batch`, as automatic optimization does.
- **Test:** `test_manual_accumulation_across_epochs_resumes` in `test_lightning_loader_states.py` is expected to fail.
  `test_resume_applies_no_gradients_that_the_program_clears` and `test_resume_without_the_gradient_scaler_applies_no_scaled_gradients` fail with that attempt.
- **Control:** Lightning applies 36 of 48 gradients with PyTorch's loader and with torchdata's: `test_control_resume_omits_gradients_carried_across_epochs`.
