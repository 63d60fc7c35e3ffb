# zarr read zeros from a deleted version through a cache

- **Found by** a model-run test.
- **Symptom.** A cache had an array's metadata and some chunks. After the version's deletion, the other chunks were zeros.
- **Cause.** A deleted version and an absent key both raised `FileNotFoundError`.
- **Fix.** A path in a version that has existed raises `InvalidArgumentError`. The evidence is a number up to the dataset's
  highest, or a name that the instance has resolved before. `exists` of the version itself is still false.
- **Cost.** Each failed open by number makes one more request. A program that catches `FileNotFoundError` for a deleted version
  must test the version first.
- **Test.** `test_cache_of_a_deleted_version_reports_no_absence` and `test_deleted_version_has_no_absent_files` in
  `test_fsspec_version_identity.py`.
