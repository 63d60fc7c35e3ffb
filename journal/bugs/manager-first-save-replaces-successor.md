# A manager that paused before its join replaced its successor

- **Found by:** A model's search for the [same mistake](later-listing-makes-successor-known.md) elsewhere.
- **Symptom:** A first `save` without a `restore`, or a slow `restore(version=)`, ended the job that had started meanwhile, and published over it.
- **Cause:** The join ends whichever attempt is current.
- **Fix:** Rank 0 lists at the manager's creation, or at the call of that restore. It compares before the join, so that a refusal ends no job, and
  after it, so that a delayed join replaces no version.
- **Cost:** Two metadata requests at the creation, and three and two collectives at such a join. A predecessor that still publishes causes a refusal.
- **Test:** `test_first_save_without_a_restore_cannot_end_a_later_job` and the two tests after it in `test_manager_faults.py`.
