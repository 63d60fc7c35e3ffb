# An adoption that overlapped a takeover advised a merge

- **Found by:** a model-run simulation, in one of about 1,000 seeds with snapshots.
- **Symptom:** `gc --adopt` was refused, correctly, but advised `recover --accept-loss`, or deleting a record. That record was an acknowledged change of the cluster that had taken the source over.
- **Wrong guess:** That the simulation's oracle was too strict, because a refusal loses nothing. An operator who follows the advice can lose a version or a pin.
- **Cause:** The adoption checked the source's epoch only before it listed the blobs and compared the records.
- **Fix:** After a failed comparison it checks the source again, and returns that error first. The oracle is unchanged.
- **Test:** `AdoptionTest` takes the source over at each step of an adoption. Without the fix, 19 steps gave the wrong advice.
