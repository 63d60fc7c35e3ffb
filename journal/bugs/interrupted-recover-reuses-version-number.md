# A repeated `recover` forgot the numbers of the catalog that the first had emptied

- **Found by:** a model-run tester.
- **Cause:** They were only in memory.
- **Fix:** They are saved in etcd before the fence.
- **Cost:** One key for each dataset that lost a version.
- **Tests:** InterruptedRecoveryKeepsTheNumbersOfTheReplacedCatalog.
- **Resolved:** [A recovery starts an unused range of numbers](../design/recovery-number-ranges.md), so it needs no evidence of the lost ones.
