# The benchmark omitted the start of a job that was killed early

- **Found by:** A CI failure of `test_timeline_has_every_phase_and_is_reproduced_from_its_trace`, with 0.85 s to the first step against the timeline's 0.19 s.
- **Cause:** Ranks other than 0 print their events every 0.5 s. A restart killed one before it had printed `loaded`, so the result lacked the first start, and reported the restart's end as the first step.
  The first guess, two clocks that differ under load, was wrong: the printed result had only one start.
- **Fix:** Each rank prints its events before the first barrier.
- **Cost:** One more line of output for each start.
- **Test:** `test_start_of_a_job_that_is_killed_at_once_is_reported`.
