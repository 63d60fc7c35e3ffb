# A resumed import skipped a changed file

- **Found by:** a model-run tester.
- **Symptom:** After `cp -p` replaced a shard with one of equal size and modification time, a resumed copy published the old
  bytes, and an import in place the old checksums.
- **Cause:** A record of the resume file was identified by the file's version, which is its inode, size and modification time.
- **Fix:** The record's id also has the change time. The importer takes it before the read, and compares it afterwards.
- **Rejected:** Adding the change time to the version itself. Manifests store it, and a `chmod` or a hard link would make an
  import in place unreadable.
- **Cost:** An earlier resume file skips no file of a directory, and a `chmod` causes another read. Two more `stat` calls for each
  file.
- **Test:** `test_import.py::test_resume_rereads_a_file_with_a_restored_modification_time`.
