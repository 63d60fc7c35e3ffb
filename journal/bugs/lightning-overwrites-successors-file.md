# An outdated Lightning job overwrote its successor's `last.ckpt`

- **Found by:** A model's search for the [same mistake](later-listing-makes-successor-known.md) elsewhere.
- **Symptom:** A job that resumed after a pause saved its older step over the file, so the next restart lost the successor's steps.
- **Cause:** Lightning writes the file without reading it, so no commit conflicted.
- **Fix:** A process records the checksums of the directory's `*.ckpt` files at its first load or save there, and of those that it later loads or
  writes. Lightning's save refuses to overwrite any other.
- **Rejected:** Refusing every file that the process has not loaded would fail each rerun of `trainer.save_checkpoint(URL)`.
- **Cost:** One listing of the directory. Processes that take turns on one file must load it first.
- **Test:** `test_lightning_successors.py`.
