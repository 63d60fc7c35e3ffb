# `recover` refused a complete backup after `pin create --deleted`

- **Found by:** a model-run test of an [earlier fix](accept-loss-ignores-the-catalog.md), which caused it.
- **Symptom:** A backup had the deletion of an inherited version, which was pinned later. `recover` called the restored backup incomplete.
- **Cause:** The check assumed that a named pin precedes the deletion of its version.
- **Fix:** Such a pin increments the version's `late_pin_count`, as a process pin does. The deletion of an inherited version with a late pin proves no loss.
- **Rejected:** Exempting every inherited version, which hides a lost pin in any recovered cluster. A field in the pin's record, which would be exact, but changes the stored format.
- **Cost:** An open through a pin counts too, so the deletion then reveals no lost pin. A `--deleted` pin of an earlier release is not counted, and may need `--accept-loss`.
- **Tests:** `BackupMayPrecedeThePinOfADeletedVersion`, `DeletionOfAnInheritedVersionWithoutItsEarlierPinIsRefused`.
