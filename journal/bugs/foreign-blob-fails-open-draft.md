# A publisher could fail another team's open draft

- **Found by:** a model-run tester.
- **Symptom:** It listed the draft's blobs and created the next names. The publish raised `AlreadyExistsError`, and committed
  nothing.
- **Cause:** The source server accepted any well-formed name, and a writer numbers its blobs sequentially.
- **Fix:** A writer's names carry a hash of its certificate's name, and the source server refuses them to other publishers. In S3,
  the policy's dataset prefix does that. In a shared directory, the whole group can create files in an attempt's directory,
  because the metadata service knows no writer's Unix user. There, each name has 64 bits of system entropy, and each segment one part.
- **Rejected:** Random sequence numbers alone: the parts of a segment differ only in their suffix, so they would stay predictable. An
  attempt directory that the group cannot list: a writer must open it for reading to sync it.
- **Cost:** Up to 11 bytes in each name. In a shared directory, up to 19 bytes, and an extent for each 16 MiB of an object instead of
  each 64 MiB. Publishers of earlier releases are not protected.
- **Test:** `test_shared_source.py::test_other_publisher_cannot_occupy_the_blob_names_of_a_draft`, and
  `test_shared_directory.py::test_other_user_cannot_occupy_the_blob_names_of_a_draft`.
