# Objects that a draft has replaced are not freed in the background

- **Found by:** a model-run tester.
- **Symptom:** A version of 10 MiB kept 40 MiB in the source until `tidepool gc`.
- **Cause:** Background collection visits only datasets with a deleted version or an uncommitted draft.
- **Fix:** Each writer reports how many blobs it uploaded. If the commit's audit finds fewer in the fragments, it marks the dataset's head,
  and the next background collection sweeps the dataset once. A sweep after every commit was rejected, because it reads all manifests.
- **Cost:** One sweep after such a commit. Uploads of a killed writer or of an earlier client still wait for a deletion or `tidepool gc`.
- **Test:** `test_discarded_blobs.py`.
