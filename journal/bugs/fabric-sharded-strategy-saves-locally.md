# Fabric and strategy subclasses saved a URL to the local disk

**Found by** a model-run tester. The subclass case was noted in [the guard's
design](../design/fsspec-conflicts.md#lightning).

**Symptom.** The save returned, its files were in `./tidepool:/`, and the cluster had nothing.

**Cause.** The guard wrapped one strategy object of a `Trainer`, and only if its class did not override the method.

**Fix.** The guard wraps the stock classes' method, so every caller reaches it. The entry points of both `Trainer` and
`Fabric` install it.

**Cost.** Every `Fabric` imports Tidepool. A subclass is refused at its first save, not before training.

**Test.** `test_other_callers_of_a_stock_save_are_refused`.
