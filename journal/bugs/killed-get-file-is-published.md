# The temporary file of a killed `get` became an object

- **Found by:** a model-run tester, as a lead.
- **Symptom:** SIGKILL during `get` left a `.tidepool-*.tmp` file with 4 of 64 MiB. A repeated `get` kept it, and a `publish` of that
  directory stored it as an object, without an error.
- **Cause:** Only the destructor removes that file, and the directory scan did not know its name.
- **Fix:** The scan of `publish`, `import` and `write_directory` refuses that exact form of name, and says to remove the file.
- **Rejected:** `O_TMPFILE`, which NFS lacks, so the named file would remain as a fallback. A removal by the next `get`, which cannot tell
  the file from that of a running `get` on another host.
- **Cost:** The file uses its space until the user removes it.
- **Test:** `test_temporary_file_of_a_killed_get_is_refused`.

**Extended.** fsspec's `put` and `rsync` scan directories themselves, and its `get` omits the suffix `.tmp`, so three of four pairs still
published the file. A draft now refuses the key of either form, which covers every upload. The test is `test_killed_downloads.py`.
