# A run from before the block shuffle resumes in another order if it skips batches

**Found by:** a model-run tester.

**Symptom:** 1,089 of 4,352 samples were omitted.

**Cause:** The default shuffle changed after 3cccc37, and a resume by skipping has no state that names its order.

**Fix:** None. A run that began on 3cccc37 and one that began on e71df29 make the same calls on the same data, and need different
orders. Either default breaks one of them, and the newer one stays. A refusal is impossible too, since `islice` looks like
training.

The loader's inputs are the version, the arguments and the calls, and none shows when the run began:

| Possible sign | Why it shows nothing |
|---|---|
| The checkpoint | The program stores only a step count, and never passes it to the loader |
| The version's age or format | A run of any release may read a version that 3cccc37 published, and later runs on it have used the block order |
| A record in the cluster | 3cccc37 stored nothing for a run. Its process pins end with the job |
| `skip_first_batches`, or fast `next` calls | They show a resume, but runs from e71df29 resume in the same way and are correct. A refusal would stop all of those until they name an order |

**Cost:** The README lists it.

**Test:** `test_run_that_began_with_the_full_shuffle_resumes_by_skipping` in tests/python/test_sample_order.py. It is expected to
fail.
