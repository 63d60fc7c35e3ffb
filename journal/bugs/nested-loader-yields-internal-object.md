# A loader within another loader's worker yielded `_DeferredCall` objects

- **Found by** a model-run test.
- **Symptom.** An `IterableDataset` that sliced the batches of a `tidepool.torch.DataLoader` raised `TypeError` with `num_workers=1`.
- **Cause.** Any worker process was taken as proof that the batch would be pickled, which expands its compact form.
- **Fix.** A batch is compact only if the worker's dataset is the one that reads it.
- **Cost.** A context variable is set for each batch.
- **Test.** `test_loader_within_another_loaders_worker_yields_tensors`.
