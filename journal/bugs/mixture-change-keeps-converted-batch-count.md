# Lightning omitted an epoch's last batch after a size change and a mixture change

- **Found by:** A model-run test.
- **Symptom:** A job resumed at another batch size, and later in that epoch with a dataset removed. The epoch ended one batch early, without an error.
- **Cause:** The first resume derived Lightning's batch count from the epoch's length and the remaining batches, which both round up. The second kept that count, because the sizes were equal, although the length had changed.
- **Fix:** A single loader derives the count again whenever its order differs from the saved one.
- **Cost:** `batch_idx` can shift by one at such a resume.
- **Test:** `test_mixture_change_after_a_batch_size_change_omits_no_batch` in `test_lightning_loader_states.py`.
