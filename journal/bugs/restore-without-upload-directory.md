# A restored source without `.tidepool-uploads` refused every write

- **Found by:** a model-run tester.
- **Symptom:** After a restore by a tool that copies no empty directory, `recover` exited with `not_found`.
- **Cause:** A process created that directory only before its first write.
- **Fix:** An upload that misses the directory creates it again, if the root has the directory of the identity records.
- **A regression:** The first fix required only the root. A model-run tester unmounted the disk, and the uploads then went below
  the mount point instead of waiting for the disk.
- **Cost:** None.
- **Test:** `RecreatesTheUploadDirectoryOnlyInARestoredSource`.
