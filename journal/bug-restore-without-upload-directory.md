# A restored source without `.tidepool-uploads` refused every write

- **Found by:** the model-run tester `toperator`.
- **Symptom:** After a restore by a tool that copies no empty directory, `recover` exited with `not_found`.
- **Cause:** A process created that directory only before its first write.
- **Fix:** An upload that misses the directory creates it again, if the root exists. Creating the root too would collide with a restore.
- **Cost:** None.
- **Test:** `RecreatesTheUploadDirectoryButNotTheRoot`.
