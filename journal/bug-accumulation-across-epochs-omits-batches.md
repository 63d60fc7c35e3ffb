# A resume omits gradients that manual accumulation carries into the next epoch (open)

- **Found by:** A model-run tester.
- **Symptom:** A module steps every 4 batches of an epoch of 10. With a resume at the epoch's end, 64 instead of 72 gradients are applied.
- **Cause:** A Lightning checkpoint has no gradients, and the resume point always moves past an epoch's last batch. PyTorch's own loader
  has the same result.
- **Considered, not implemented:** Reading those batches again would repeat the epoch's end, with its validation and scheduler step, and
  a checkpoint from early in the next epoch would resume in the previous one. Storing the gradients needs each rank's own, in each
  strategy's sharding. A refusal would also hit modules that discard the remainder, which look the same at the checkpoint.
- **Workaround:** Also step if `trainer.is_last_batch`, as automatic optimization does.
- **Test:** `test_manual_accumulation_across_epochs_resumes` in `test_lightning_loader_states.py` is expected to fail.
