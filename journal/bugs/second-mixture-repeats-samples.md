# A second mixture of the same datasets repeated the first one's samples

- **Found by:** A model-run test.
- **Symptom:** A process trained in two phases, each with its own mixture of the same dataset objects. 130 of the second phase's 200 samples were repetitions.
- **Cause:** A mixture copies each dataset's position when it is created, and its loader does not move that position.
- **Fix:** Each dataset records the mixture that last read more than one batch of it. A mixture with other weights that would start before that point raises `ConflictError`, unless it has loaded a state.
- **Cost:** A sweep over weights in a plain loop must mix a `copy.copy` of each dataset.
- **Rejected:** Moving the datasets with the mixture. That silently changes the samples of programs that create their validation mixture for each evaluation, or that also evaluate its datasets one by one.
- **Still open:** For that reason, an equal mixture and a dataset's own loader start again. So does a second `Trainer`'s mixture, which may be a trial. `test_dataset_continues_after_a_mixture_has_read_it` is an expected failure.
- **Test:** `test_second_mixture_of_the_same_datasets_needs_the_state` in `test_mixture.py`.
