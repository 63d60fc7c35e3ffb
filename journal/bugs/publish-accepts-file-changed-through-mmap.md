# `publish` accepted a file that changed through a mapping

- **Found by:** a model-run tester.
- **Symptom:** `publish` and `import` of an `np.memmap` that was being rewritten exited 0 with pages of dozens of passes.
- **Cause:** Changes were detected by `stat`. Linux updates a mapped file's timestamps only at a write to a clean page.
- **Fix:** A file that can have dirty pages is read twice, and the checksums must agree. That is a file that changed in the last
  hour, or any file of a file system in memory. The kernel's default write-back age is 30 s.
- **Rejected:** Two options, from their documentation. `sync_file_range` before the read does nothing on tmpfs, and limits a
  publish to the disk's rate. A read lease needs the file's owner, and refuses a finished file that is merely still open.
- **Cost:** A second read of fresh files, usually from the page cache, and two more hashes. A write that is undone between the two
  reads is not detected.
- **Test:** `test_publish.py::test_write_through_a_mapping_publishes_nothing`, on a disk and on tmpfs.
