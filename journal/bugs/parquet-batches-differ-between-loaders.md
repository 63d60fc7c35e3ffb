# PyTorch's loader collated Parquet samples by the dataset's class

- **Found by** a model-run test.
- **Symptom.** A subclass's dicts stayed a list, and a mixture of tables raised `TypeError`, unlike in the NumPy loader.
- **Cause.** `ParquetDataset` skipped the collation, whatever its samples were.
- **Fix.** Every dataset uses PyTorch's collation, with one more rule: tables become a list.
- **Cost.** A copy of the collation's table of types for each batch.
- **Test.** `test_parquet_samples_are_collated_by_their_type`.
