# The catalog of a later epoch revealed no lost pin

- **Found by:** a model-run test of an [earlier fix](accept-loss-ignores-the-catalog.md).
- **Symptom:** A backup had the deletion of a version and lacked its pin, and a `recover` had followed the backup. The next recovery ignored the pin that the catalog named, and the adoption freed the version.
- **Cause:** The check skipped another epoch's pins, because such a pin may follow the backup.
- **Fix:** Where the order of the pin and the deletion is unknown, the pin counts as lost if the source has a commit that was published after the pin's creation.
- **Rejected:** Counting every such pin, which refuses a complete backup after `pin create --deleted`. `late_pin_count`, which a recovery resets and each open through the pin increments.
- **Cost:** It compares the clocks of metadata nodes, so a clock that has gone back can make a complete backup need `--accept-loss`. The loss stays unnoticed if the catalog no longer has the record of such a commit.
- **Test:** `CatalogOfALaterEpochRevealsALostPin`.
