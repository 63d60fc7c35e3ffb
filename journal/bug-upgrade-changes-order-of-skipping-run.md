# A run from before the block shuffle resumes in another order if it skips batches

**Found by:** the model-run tester `loader`.

**Symptom:** 1,089 of 4,352 samples were omitted.

**Cause:** The default shuffle changed after 3cccc37, and a resume by skipping has no state that names its order.

**Fix:** None. A run that began on 3cccc37 and one that began on e71df29 make the same calls on the same data, and need different
orders. Either default breaks one of them, and the newer one stays. A refusal is impossible too, since `islice` looks like
training.

**Cost:** The README lists it.

**Test:** `test_run_that_began_with_the_full_shuffle_resumes_by_skipping` in tests/python/test_sample_order.py. It is expected to
fail.
