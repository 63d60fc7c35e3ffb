# A mixture called `decode_sample` in several threads

- **Found by** a model-run test.
- **Symptom.** Subclasses of `TarDataset` that read labels from one open file got other samples' labels, and seeded augmentation differed
  between runs.
- **Cause.** To overlap the index lookups of its datasets, a mixture ran their whole `read_samples` in threads. The NumPy loader's threads
  did the same with any dataset that kept the stored order.
- **Fix.** A mixture's threads only locate and read bytes. The reading thread then decodes them, in the order of the datasets' names. The
  NumPy loader uses no threads for a dataset that overrides `decode_sample` or `read_samples`.
- **Cost.** The Parquet row groups of one batch are decoded serially, and a subclass that overrides `read_samples` overlaps nothing. In the
  NumPy loader, only a transformation in `collate_fn` overlaps the step.
- **Tests.** `test_mixture_runs_overridden_methods_in_the_reading_thread`. `test_mixture_reads_its_indexed_datasets_concurrently` had its
  barrier in `decode_sample`, which required the bug, and now has it in the read.
