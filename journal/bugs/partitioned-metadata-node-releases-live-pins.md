# One partitioned metadata node released live pins

- **Found by:** A model-run tester.
- **Symptom:** `pin release --host` ended the pins of a running host whose heartbeats reached only the other
  metadata node.
- **Cause:** Each metadata node judged staleness alone.
- **Fix:** The command asks every configured metadata node, and releases only what all that answer find stale.
- **Cost:** One call for each metadata node. One that the command cannot reach is skipped, so that the release
  works during its outage.
- **Test:** `PinTest.HostThatOneMetadataNodeHearsKeepsItsPins`.
