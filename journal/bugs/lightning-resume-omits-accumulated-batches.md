# A resume omitted batches whose gradients were only accumulated

**Found by:** the model that fixed the loader, by reading the callback.

**Symptom:** A checkpoint between two optimizer steps resumed after batches that never reached the weights.

**Cause:** Every finished batch moved the resume point, but a checkpoint has no gradients. The randomized resume test counted a
backward pass as training.

**Fix:** With accumulation, only an optimizer step moves the point. That test counts optimizer steps too.

**Cost:** Up to `accumulate_grad_batches - 1` batches run again.

**Test:** `test_resume_repeats_the_batches_whose_gradients_were_only_accumulated` in tests/python/test_lightning_loader_states.py.
