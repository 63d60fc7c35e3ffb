# Returning to an earlier loader repeated samples

**Found by:** a model-run tester.

**Symptom:** A batch size schedule with two loaders repeated 20 of 80 samples.

**Cause:** A loader copied the dataset's position only at its first use.

**Fix:** A loader that starts at another's next sample marks that one, which raises until it gets a position. Whole epochs of a
plain dataset, and loaders under a trainer, are exempt. `test_second_loader_does_not_move_the_first` asserted the repetition, and
expects the refusal before it loads its state.

**Cost:** An evaluation on the training dataset within an epoch needs a copy of the dataset.

**Test:** `test_return_to_a_loader_that_another_has_continued_is_refused` in tests/python/test_loader_calls.py.

**Rejected:** One shared position, with which an evaluation would consume training samples.
