# An open iterator overwrote a loaded state

**Found by:** a model-run tester.

**Symptom:** After a warm-up batch and a load of epoch 2, the next batch and later checkpoints were of epoch 0.

**Cause:** A pass wrote its own position after each batch without reading the loader's.

**Fix:** Each `next` compares the two, and raises while they differ. Loading an equal position, or selecting the next epoch in the
last step, keeps the pass valid.

**Cost:** Two interleaved iterators of one loader are refused too.

**Test:** `test_open_iterator_does_not_discard_a_loaded_state`, `test_random_calls_give_the_batches_of_an_uninterrupted_run` in
tests/python/test_loader_calls.py.

**Rejected:** Refusing every move. Beside a loader without a length, Lightning reads a batch before it selects the epoch, so a
framework's move within the epoch is tolerated.
