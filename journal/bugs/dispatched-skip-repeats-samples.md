# Skipping dispatched batches repeated samples

**Found by:** a model-run lead, reproduced by the test below.

**Symptom:** With `dispatch_batches=True` on two ranks, `skip_first_batches` skipped half of the given steps.

**Cause:** For a map-style dataset Accelerate skips items of the batch sampler, of which a dispatched step takes one for each
process.

**Fix:** The batch sampler omits the other processes' items of those steps, so the count means steps in both modes.

**Cost:** A program that multiplied the count must stop doing so. Accelerate's `len` of the skipping loader remains too
large.

**Test:** `test_dispatching_loader_skips_the_batches_of_every_rank` in tests/python/test_rank_agreement.py.
