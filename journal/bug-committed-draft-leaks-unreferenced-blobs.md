# Objects that a draft has replaced are not freed in the background

- **Found by:** the model-run tester `core`.
- **Symptom:** A version of 10 MiB kept 40 MiB in the source until `tidepool gc`.
- **Cause:** Background collection visits only datasets with a deleted version or an uncommitted draft.
- **Fix:** None; the bug is open. A sweep after every commit would read all manifests and list all blobs. An
  untested design: a writer reports whether it added more bytes than its fragment has, the commit marks its
  draft, and the next collection sweeps that dataset once.
- **Cost:** Storage only, until the dataset's next deletion or `tidepool gc`.
- **Test:** `test_discarded_blobs.py`, which is expected to fail.
