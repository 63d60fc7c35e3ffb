# A publisher can overwrite any blob of a shared directory

- **Found by:** a model-run review of the manual, reproduced by a model-run tester.
- **Symptom:** A user without a grant replaced another team's blob, which reads then report as damaged.
- **Cause:** Blobs and their directories are writable by the publishers' group.
- **Fix:** Open. An unfinished attempt gave blobs mode 0640, and had the metadata service create sticky directories for each
  attempt below a root that the group can only read.
- **Cost:** None.
- **Test:** `test_shared_source.py::test_blobs_in_a_shared_directory_are_not_writable_by_its_group`, which is expected to fail.
