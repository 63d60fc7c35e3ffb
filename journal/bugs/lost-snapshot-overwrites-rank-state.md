# A fallback from a lost snapshot kept its values in `rank_state`

- **Found by:** A model-run tester, before the manager's release.
- **Symptom:** After a partly lost snapshot, `restore` loaded a version of another world size. A `rank_state` tensor then held bytes of the snapshot, and zeros.
- **Cause:** Loads fill tensors in place, and the fallback was assumed to replace all of them. It skips `rank_state` at another world size.
- **Fix:** A restore records what each load has changed, and fails unless the next one replaces all of it. The snapshot is rejected by then, so a restart loads the version.
- **Regression:** The first fix also counted a generator's state, of which a load fills only a copy, so a damaged version blocked every launch. A tensor now counts if the state still has its memory.
- **Rejected:** A copy of the skipped tensors, which may be as large as the model, and are unknown until the fallback is.
- **Cost:** One more restart in that case, also if the failed load had not yet written a byte.
- **Tests:** `test_fallback_refuses_rank_state_that_a_lost_snapshot_has_overwritten`, and the one after it.
