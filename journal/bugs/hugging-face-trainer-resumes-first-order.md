# Hugging Face's `Trainer` resumed an unprepared loader in the order of epoch 0

- **Found by:** A model-run tester.
- **Symptom:** With transformers 5.17.0, a resume within epoch 1 repeated 106 of 400 samples and omitted 106.
- **Cause:** `Trainer` calls `skip_first_batches` first. For an unprepared loader that returns PyTorch's loader, so it tries
  `batch_sampler.batch_sampler.set_epoch`, which `JobBatchSampler` lacked.
- **Fix:** That method requests the epoch of the next pass. On a prepared loader, Accelerate's call of the dataset follows and replaces the request,
  so the [pairing of its calls](accelerate-set-epoch-ignored.md) is unchanged. The real `Trainer` then repeated and omitted 0.
- **Rejected:** Refusing an unprepared loader, as on several processes. It would stop programs that call `set_epoch` first, which are exact.
- **Test:** `test_calls_of_the_hugging_face_trainer_resume_a_later_epoch`, which makes its calls without that package.
