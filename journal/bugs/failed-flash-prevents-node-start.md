# A failed flash file system prevented the node's start

- **Found by:** a model-run tester of the core.
- **Symptom:** With `flash_directory` on a file system that had shut down, the node exited with "cannot create ...: File exists". After
  an I/O error at start, it must run without flash.
- **Cause:** `stat` of the mount point failed, so the node tried to create it. That gave `EEXIST`, which counts as a wrong path.
- **Fix:** If a directory cannot be created because its name exists, and `stat` fails, the error is that of `stat`.
- **Cost:** None.
- **Test:** `test_node_starts_without_flash_whose_file_system_has_failed`.
