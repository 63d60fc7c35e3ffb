# An import published its own resume file

- **Found by:** a model-run tester.
- **Symptom:** With the resume file inside the location, an import in place exited 0 and `verify` exited 6.
- **Cause:** The scan found the log, which grew after its checksums were computed.
- **Fix:** A resume file below the location is refused before it is created, and one that the scan reaches through a link when it
  is found.
- **Rejected:** Skipping the file. The shards of one import would then publish each other's logs.
- **Cost:** A new refusal, and two `stat` calls for each file of a resumable import.
- **Test:** `test_import.py::test_resume_file_is_never_imported`.
