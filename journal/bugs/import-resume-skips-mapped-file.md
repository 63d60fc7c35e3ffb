# A resumed import skipped a file that changed through a mapping

- **Found by:** a model-run tester.
- **Symptom:** An open `np.memmap` was rewritten between two runs with one resume file. The second published the old bytes or
  checksums.
- **Cause:** The log trusted timestamps that [can miss such a write](publish-accepts-file-changed-through-mmap.md).
- **Fix:** A record's id says whether the file needed a second read. Such a record is used only if the file still has its
  checksum.
- **Cost:** A resume reads fresh files again. Once they are an hour old, their earlier records no longer match, and they are
  imported again.
- **Test:** `test_import.py::test_resume_rereads_a_file_that_changed_through_a_mapping`.
