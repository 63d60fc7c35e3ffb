# A restarted job read its earlier attempt's version

**Found by:** a model-run tester.

**Symptom:** After `torchrun --max-restarts`, `@latest` was the old version, and ranks that all passed `@2` got `ConflictError`.

**Cause:** The ranks agree through torchrun's store, which outlives an attempt. Its keys had no attempt in them.

**Fix:** The store numbers the attempts. A process claims its rank, its node's restart count and the world size in the current
attempt, and starts the next one if a claim is taken. A whole node that failed before it created any dataset can still join the
dead attempt. The first pass therefore waits until all ranks confirm each other, and repeats its comparison if a newer attempt has
begun. A rank that resolves another version than the stored one also waits up to 10 s for a newer attempt, and then agrees there.
With two torchrun agents, that replaced a `ConflictError` on both ranks by the new version.

**Open:** If every successor of the dead attempt's ranks takes longer than that, the job raises `ConflictError` and needs one more
restart. Until one arrives, the store is that of a live attempt with a publish between two opens, whose ranks must share the older version.

**Cost:** About 30 more store requests for each rank and dataset. A rank that iterates while the others do not waits up to 10 s,
once. Under torchrun, so does a rank whose open follows a publish that the first rank missed.

**Test:** `test_each_attempt_resolves_latest_once` and `test_node_leaves_the_failed_attempt_when_a_successor_arrives` in
tests/python/test_rank_agreement.py. The first is expected to fail for the open case.

**Rejected:** `TORCHELASTIC_RESTART_COUNT` as the prefix: each agent counts only its own workers' failures, so nodes disagree and
would compare nothing. Deleting the keys after use: a killed attempt leaves them.
