# A pin that was listed as stale could not be released

- **Found by:** An intermittent failure of `test_pin_of_a_lost_host_is_stale_until_an_operator_releases_it` in CI.
- **Symptom:** `pin list --stale` showed a lost host's pin, and `pin release --host` then gave `conflict`.
- **Cause:** The list used one metadata node's judgement, and the release [that of
  all](partitioned-metadata-node-releases-live-pins.md). Each counts `absence_timeout` from the last heartbeat that it
  received, so they disagree for up to a heartbeat interval, and for the whole of a partial partition.
- **Fix:** The list marks a pin as stale only if no metadata node that answers finds it live.
- **Rejected:** A retry in the test would have left the list wrong during a partition.
- **Cost:** A list that contains a stale pin is requested again from each metadata node.
- **Test:** `PinTest.PinIsListedAsStaleOnlyOnceItCanBeReleased`, which failed with the same message as CI.
