# `doctor` accepted group-writable blobs

- **Found by:** a model-run tester.
- **Symptom:** After a `chmod` of only the source's root, `doctor --strict` passed, and another user could still delete a blob.
- **Cause:** It checked only the root, and its advice omitted the recursion.
- **Fix:** It checks the modes and owners of the root and of up to 2,000 entries each below `datasets/` and `control/`, and names
  the whole procedure.
- **Cost:** It also warns if the source's group has a single member.
- **Test:** `test_shared_directory.py::test_doctor_names_each_unprotected_path`.
