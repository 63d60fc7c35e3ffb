# A copy ignored the instance's version

- **Found by** a model-run tester.
- **Symptom.** Files copied one by one to another dataset came from two versions.
- **Cause.** Each operation resolved every dataset's `latest` again.
- **Fix.** The sources use the instance's views.
- **Cost.** None.
- **Test.** `test_copy_to_another_dataset_reads_the_view` in `test_fsspec_versions.py`.
