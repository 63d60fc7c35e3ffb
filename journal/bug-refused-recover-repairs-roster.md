# A refused `recover` replaces a corrupt roster (open)

- **Found by:** a model-run reading of [the repair](bug-corrupt-roster-blocks-recovery.md).
- **Symptom:** The cluster that refused the recovery awaits `unknown-holders`, and keeps its deleted versions until an operator releases that. Nothing is lost.
- **Cause:** `recover` asks a running cluster by writing the next roster, which must be derived from an intact one.
- **Not fixed:** The refusal is the answer to that write, so the repair cannot follow it. Without `unknown-holders`, the write would drop the holders
  that only the corrupt roster lists. A request in another object would not reach the nodes of earlier releases.
- **Test:** `RefusedRecoveryLeavesACorruptRosterUnchanged`, an expected failure.
