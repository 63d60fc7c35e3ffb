# `recover` refuses a backup of two endpoints that overlapped named pins (open)

- **Found by:** a model-run tester, as a regression of the check for another cluster's endpoint.
- **Symptom:** Two pins were created between the copies of the endpoints. After the restore with an empty etcd, `recover` exits with 5.
- **Cause:** The second endpoint has later stamps than the first, which `HasUnknownStamps` takes for another cluster's changes.
- **Fix:** None. An old first endpoint that lacks commits shows the same stamps, and so does a staging copy that lists an endpoint of a stopped
  original. `--accept-loss` recovers the backup, but also disables the checks for missing records.
- **Failed attempt:** Each stamp named the sequence of the last commit's stamp, and `recover` compared only that. It then accepted an old first
  endpoint in two cases, so the attempt was reverted:
  - The endpoint lacked a collection (a model-run tester). With several endpoints, a collection of versions still writes a stamp.
  - Another metadata node's stamps, for named pins, had confirmed the missing commit or collection (a model-run tester).
    An acknowledged version was lost.
- **Rejected:** Repeating a commit's stamp until it wins lets concurrent pins delay the commit without limit. The losing stamps cannot be
  compared, because they are deleted later. Trusting equal addresses refuses a restore at new ones. Searching the endpoint for blobs of unknown
  attempts mistakes an abandoned draft for a later commit, and accepts the endpoint of an original on e71df29 that has only created pins.
- **Tests:** `test_backup_of_two_endpoints_that_overlaps_pins_is_recovered`, which is expected to fail,
  `CopyThatOverlapsChangesWithoutBlobsIsRecoveredWithAcceptedLoss`, `RecoveryRefusesAFirstEndpointThatLacksACollection` and
  `LaterPinsDoNotHideACommitThatTheFirstEndpointLacks`.
