# `recover --accept-loss` freed the deleted version of a lost pin

- **Found by:** a review of [a related fix](accept-loss-applies-deletion-without-its-pin.md).
- **Symptom:** A pin's record was damaged, or a backup copied `pins/` before a pin and `versions/` after the deletion of its version. After `--accept-loss`, `gc` freed that intact version.
- **Cause:** The recovery omitted the pin, and applied the deletion.
- **Fix:** If the index names an unreleased pin without a record, each deleted version of that dataset that is not collected gets a named pin.
  A lost release applies if the pin's version is collected.
- **Cost:** The operator releases those pins. A record that is lost with its index entry is [not detected](recover-during-restore-loses-late-records.md).
- **Test:** `test_accept_loss_keeps_the_deleted_version_of_a_lost_pin` and `test_accept_loss_restores_no_pin_of_a_collected_version`.
