# A named version read as zeros

- **Found by** a model-run tester.
- **Symptom.** An array of a deleted, pinned version returned fill values after an unrelated write.
- **Cause.** Any write resolved the name again, and zarr takes `NotFoundError` for a missing chunk.
- **Fix.** Write stamps are per name, and a view stays if its name no longer resolves.
- **Cost.** None.
- **Test.** `test_deleted_named_version_stays_readable` in `test_fsspec_versions.py`.
