# An outage of the source prolongs a recovery sixfold (open)

- **Found by** `tidepool-simulate --snapshots 5329` at b6cca3cf: `recover` continued only 160 s after the last fault. Later commits have another trace.
- **Cause.** A recovery without a serving catalog writes a takeover request, and then waits for a running cluster's refusal. That wait includes six times the duration of the write, because a refusal
  needs several requests to a source that may be slow. A trace of the seed shows all of the delay in that step: it began at 102.0 s, the full source had space from 129.6 s, and the step ended at 300.5 s.
- **Bound.** The write counts for at most `retry_timeout`, so the default adds at most 180 s.
- **Option, not built.** Measure a second write. On an overloaded source one quick write does not show that a refusal is quick, and a missed refusal lets a staging copy take over a running cluster's
  source. That costs more than 3 minutes of a rare recovery.
- **Test.** `OutageOfTheTakeoverRequestProlongsTheWaitForARefusal` is the expected failure.

Simulation seeds 8202195, 8203493, 8203921 and 8203945 with `--snapshots` show it at cd66f999: writes of 19 to 28 s gave waits of 119 to 169 s, which outlast the check for a repaired cluster. Each job then saved again.
Seeds 8205459 and 8206283 have the same symptoms, and were not traced. Those are six of the 5,000 seeds with snapshots.
