# A publisher can fail another team's open draft

- **Found by:** the model-run tester `guards`.
- **Symptom:** It listed the draft's blobs and created the next names. The publish raised `AlreadyExistsError`, and committed
  nothing.
- **Cause:** The source server accepts any well-formed name, and a writer numbers its blobs sequentially.
- **Fix:** Open, with no attempt.
- **Cost:** None.
- **Test:** `test_shared_source.py::test_other_publisher_cannot_occupy_the_blob_names_of_a_draft`, which is expected to fail.
