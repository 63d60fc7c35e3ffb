# A recovery that read an old disk became active on the current one

- **Found by:** a review of the recovery's unchecked reads, and a simulation that swaps the disk at each step.
- **Symptom:** `recover` ran on an old disk, and the current one returned before the epoch record was written. The new catalog lacked the later
  versions, and `gc` freed their blobs on the current disk. If the disk returned earlier, the new epoch lacked some of its records.
- **Cause:** A recovery accepts any disk of its cluster, so no stamp tied its reads to the disk on which a metadata node activated the epoch.
- **Fix:** The recovery writes `control/EPOCH_ID/recovery` before it reads a record. The activation requires that object before and after it writes
  the epoch record. If the disk changes between those checks, `recover` names the epoch record to delete.
- **Rejected:** Comparing both epochs' records at the activation, which a delayed write to the old epoch would fail.
- **Cost:** One object for each recovery. As with stamps, the checks detect one change of the disk, and not a change and its reversal.
- **Test:** `DiskThatReturnsDuringARecoveryKeepsItsVersions`.
