# A second cluster took over a slow source

- **Found by:** a model-run tester.
- **Cause:** The wait was constant, and a timed-out poll refused nothing.
- **Fix:** The wait grows with the request's own duration, and a refusal has no timeout of its own.
- **Cost:** A longer `recover` on a slow source.
- **Tests:** RecoveryRefusesTheSlowSourceOfARunningCluster.
