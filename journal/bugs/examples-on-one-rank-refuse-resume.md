# A job could not resume if a hook of rank 0 read two example batches

- **Found by:** A model-run tester.
- **Symptom:** The resume raised `ConflictError` for different positions. e71df29 resumed.
- **Cause:** The second batch of any pass submitted its start for the comparison between ranks. The hook's pass preceded the restore.
- **Fix:** A hook's pass submits only a restored start.
- **Cost:** If only hooks read a dataset, a rank that omits `load_state_dict` is not detected.
- **Test:** `test_ranks_resume_after_a_hook_of_one_has_read_examples` in `test_rank_agreement.py`.
