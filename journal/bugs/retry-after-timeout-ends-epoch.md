# An exception made a pass look finished

**Found by:** a model-run tester.

**Symptom:** After a `timeout`, `next` raised `StopIteration` with 0 of 400 samples delivered.

**Cause:** The iterator was a generator, which an exception ends.

**Fix:** The iterator restarts its workers at the batch that failed. A `StopIteration` from a dataset or `collate_fn` is an error.

**Cost:** A retry starts new workers. It cannot skip a batch that always fails, unlike PyTorch's.

**Test:** `test_iterator_continues_with_the_batch_that_failed`, `test_stop_iteration_of_collate_fn_does_not_end_the_epoch` in
tests/python/test_loader_calls.py.
