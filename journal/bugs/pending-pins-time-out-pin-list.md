# Pending pins in many datasets made `pin list` time out

- **Found by:** A model-run tester.
- **Symptom:** In a source outage with pending creations in 16 datasets, the list failed after 30 s. e71df29 answered.
- **Cause:** It [waited 2 s for the record](listed-pin-lost-in-recovery.md) of each dataset in turn.
- **Fix:** It waits for all at once.
- **Cost:** None.
- **Test:** `PinTest.PendingPinsOfManyDatasetsDoNotFailTheList`.
