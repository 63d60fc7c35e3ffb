# A retrying publisher got the number of a lost version that a node had pinned

- **Found by:** a model-run tester.
- **Cause:** Only the reply to `recover` waited for the nodes' reports.
- **Fix:** Commits wait too.
- **Cost:** After the first recovery, a starting metadata node delays commits by 3 s, and up to 10 s for a silent node.
- **Tests:** CommitDuringARecoveryWaitsForThePinsOfRunningNodes.
- **Resolved:** [A recovery starts an unused range of numbers](../design/recovery-number-ranges.md), so it needs no evidence of the lost ones.
