# An oversized name stalled the metadata service

- **Found by:** A model-run tester.
- **Symptom:** A refused call with a name of 15 MiB logged 519 MB and delayed other clients by seconds.
- **Cause:** The grants were checked before the name, and the refusal escaped and logged all of it.
- **Fix:** A control request that holds only names has at most 4 MiB, the dataset name is validated first, and
  a log field ends after 8 KiB.
- **Cost:** These limits.
- **Test:** `test_grants.py::test_dataset_name_is_validated_before_the_grants`,
  `LogTest.LongFieldValueIsTruncated`.
