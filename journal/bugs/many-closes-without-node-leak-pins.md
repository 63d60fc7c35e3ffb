# Pins leaked after over 1,024 closes while the node was down

- **Found by:** a model-run tester.
- **Symptom:** 76 of 1,100 pins stayed until the client ended.
- **Cause:** The client kept only the newest 1,024 ids of abandoned opens.
- **Fix:** It drops an older id only after the node has acknowledged it. The node first releases the pins and saves its state.
  Releasing each pin without a holder marker was rejected, because adding that marker can fail.
- **Cost:** 8 bytes in the client for each unreported close.
- **Test:** AnyNumberOfClosesApplyWhenTheNodeReturns.
