# A mixture's dataset with fewer samples than ranks refused the job

- **Found by:** A model-run tester, from a report about another streaming library.
- **Symptom:** A job resumed on 32 ranks but not on 64, because one dataset of its mixture had 50 samples.
- **Cause:** Each constructor compared its sample count with the world size, although only the mixture is split.
- **Fix:** A constructor refuses only an empty selection. The length and the first pass of the loader's own dataset check the world size.
- **Test:** `test_mixture_splits_a_dataset_with_fewer_samples_than_ranks`.
