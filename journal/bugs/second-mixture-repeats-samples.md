# A second mixture of the same datasets repeats the first one's samples

- **Found by:** A model-run test.
- **Symptom:** A process trained in two phases, each with its own mixture of the same dataset objects. 130 of the second phase's 200 samples were repetitions. A dataset's own loader also starts again.
- **Cause:** A mixture copies each dataset's position when it is created, and its loader does not move that position.
- **Status:** Open. Load the previous mixture's state into the next one.
- **Failed attempt:** Each dataset recorded the mixture that had last read it, and a mixture with other weights that would start before that position raised `ConflictError`. It was reverted because it refused correct programs:
  two validation mixtures of the same datasets, equal shares written as 0.5/0.5 and 1/1, a batch inspected before `load_state_dict`, and a mixture for each epoch with `set_epoch`. The start of a pass does not show whether it trains.
- **Rejected:** Moving the datasets with the mixture. That silently changes the samples of programs that create their validation mixture for each evaluation, or that also evaluate its datasets one by one.
- **Tests:** `test_second_mixture_continues_the_same_datasets` and `test_dataset_continues_after_a_mixture_has_read_it` in `test_mixture.py` are expected failures.
