# `publish` from a mounted bucket omitted a file that moved

- **Found by:** A model-run test on `rclone mount`.
- **Symptom:** A file moved into a directory that was already listed, and the version had it under neither name.
- **Cause:** The final check listed a directory again only if its timestamps had changed. Mounts of object stores report constant ones.
- **Fix:** Every directory is listed again, 16 at a time. Changed inodes alone count only if the timestamps changed too, because such mounts renumber them.
- **Cost:** One more `stat` for each published file.
- **Remains:** On such a mount, a file that is moved over one that was already uploaded, out of a directory that is not yet listed, looks like a later overwrite. So does a change that the mount's cache hides.
- **Test:** `DirectoryScannerTest.RefusesAMoveThatChangesNoDirectoryTimestamp`.
