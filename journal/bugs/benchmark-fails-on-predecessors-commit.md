# A restarted benchmark job failed on its predecessor's commit

- **Found by:** A CI failure of `test_spare_takes_the_rank_of_a_destroyed_host`. It recurred in 2 of 56 runs with the kill near the commit.
- **Cause:** The kill left a pending commit, which took effect after the successor's draft had begun. The service rightly gave `conflict`, and the benchmark's reader aborted.
- **Fix:** If a conflict has advanced the dataset's generation, the ranks repeat the save on the new one. Any other conflict still ends the run.
- **Cost:** The repeated upload counts toward that save's time.
- **Test:** `test_save_is_repeated_after_the_commit_of_another_job`, which fails in 3 of 3 runs without the fix.
