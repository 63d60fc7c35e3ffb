# A refused `recover` left a running cluster waiting for `unknown-holders`

- **Found by:** a model-run reading of [the repair](corrupt-roster-blocks-recovery.md).
- **Symptom:** The cluster that refused the recovery awaited `unknown-holders`, and kept its deleted versions until an operator released that. Nothing was lost.
- **Cause:** `recover` asks a running cluster by writing the next roster, which must be derived from an intact one. The refusal is the answer to
  that write, so the repair cannot follow it.
- **Fix:** The repair marks itself with `repair_number`, and `recover` leaves it unchanged for a few seconds. A metadata node that read the corrupt
  roster before the damage writes its copy as the next one. That write is conditional, so it undoes no later change.
- **Rejected:** Deleting the corrupt roster, which a running node writes again: an interruption would leave no trace of the omitted holders.
  A request in another object would not reach the nodes of earlier releases.
- **Cost:** A recovery that repairs a roster takes up to 8 s longer. If a running node has never read that roster intact, the cluster needs the
  repair, and may await `unknown-holders`.
- **Test:** `RunningClusterRestoresACorruptRosterAfterARefusedRecovery`.
