# `publish --base` reused a damaged blob

- **Found by:** a model-run tester, from an earlier lead.
- **Symptom:** After `verify` had reported a truncated blob, publishing the intact file again with `--base latest` exited 0, and
  the new version was unreadable.
- **Cause:** A file whose checksum equals the base object's was not uploaded, and a commit checks only that blobs exist.
- **Fix:** The writer reads the object's chunks and checksum tables from the source before it reuses them, and uploads the file if
  they are damaged.
- **Rejected:** Comparing blob sizes, which misses wrong bytes.
- **Cost:** One source read of every reused byte. To avoid it, pass a directory with only the changed files.
- **Test:** `test_damaged_base.py`.
