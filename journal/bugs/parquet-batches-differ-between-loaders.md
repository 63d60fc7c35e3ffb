# PyTorch's loader collated Parquet samples by the dataset's class

- **Found by** a model-run test.
- **Symptom.** A subclass's dicts stayed a list, and a mixture of tables raised `TypeError`, unlike in the NumPy loader.
- **Cause.** `ParquetDataset` skipped the collation, whatever its samples were.
- **Fix.** Parquet datasets, and their mixtures, use the NumPy loader's collation, and then convert its arrays to tensors.
- **Failed attempt.** PyTorch's collation with a rule for tables. A tester found that it transposed a subclass's lists of rows, and refused data frames.
- **Cost.** A subclass's tensors and tuples stay in a list, as in the NumPy loader.
- **Tests.** `test_parquet_samples_are_collated_by_their_type`, `test_parquet_samples_that_are_lists_are_not_transposed`.
