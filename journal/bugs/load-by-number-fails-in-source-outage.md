# A checkpoint's load by number or pin failed during a source outage

- **Found by:** A model-run test of an unreleased fix.
- **Symptom:** After `source_lease`, `CheckpointReader`, `load_checkpoint` and Lightning raised `UnavailableError` for a cached version.
- **Cause:** The first load lists the versions, or opens `latest`, for the [baseline](../design/checkpoint-conflicts.md), and raised that request's error.
- **Fix:** After a retryable error the load continues, and the baseline is the loaded version alone.
- **Rejected:** Listing again later, which could include a successor. A short timer, which had refused correct saves on a loaded machine.
- **Cost:** Rank 0's first load from a dataset waits for `metadata_timeout` during the outage. A job that then resumes from an earlier version needs
  `allow_replacement`. A manager's `restore(version=)` still fails, since it ends other jobs and must first check for a successor.
- **Test:** `test_load_by_number_or_pin_needs_no_lease`.
