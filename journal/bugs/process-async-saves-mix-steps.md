# Process-based saves mixed two steps

**Found by** a model-run tester.

**Symptom.** Two overlapping saves each published one rank's first step and the other's second.

**Cause.** The ranks' checkpoint processes received the saves in different orders, and compared nothing.

**Fix.** The saves are [ordered](process-async-saves-commit-out-of-order.md), and each takes its
[identity](failed-staging-mixes-later-checkpoints.md) to the checkpoint process.

**Cost.** That of those two fixes.

**Test.** `test_ranks_agree_on_the_step[process_order]`.
