# `recover` refused a backup of two endpoints that overlapped named pins

- **Found by:** the model-run tester `tcopies`, as a regression of the check for another cluster's endpoint.
- **Symptom:** Two pins were created between the copies of the endpoints. After the restore with an empty etcd, `recover` exited with 5.
- **Cause:** The second endpoint has later stamps than the first, which `HasUnknownStamps` took for another cluster's changes.
- **Fix:** A stamp that acknowledges no commit ends with the sequence of the last one that did, and `recover` compares that sequence.
  A valid backup overlaps no publish, and only a publish adds blobs that a copy could free. A release that writes such stamps also stores
  its addresses on each endpoint, which still expose a staging copy. Stamps of earlier releases count as commits.
- **A regression:** The model-run tester `tcatalog` recovered an old first endpoint that lacked a collection, whose version was then unreadable.
  With several endpoints, a collection of versions now writes a commit's kind of stamp before its sweep, unless the source is full.
- **Rejected:** Trusting equal addresses refuses a restore at new ones. Searching the endpoint for blobs of unknown attempts mistakes an
  abandoned draft for a later commit, and accepts the endpoint of an original on e71df29 that has only created pins.
- **Cost:** A backup that an earlier release wrote during such changes still needs `--accept-loss`: it equals a staging copy that lists
  an endpoint of its original. A copy that spells a stopped original's endpoint differently is exposed only by a later commit.
- **Tests:** `test_backup_of_two_endpoints_that_overlaps_pins_is_recovered`, `RecoveryAcceptsACopyThatOverlapsChangesWithoutBlobs`,
  `RecoveryRefusesAFirstEndpointThatLacksACollection` and `LaterPinsDoNotHideACommitThatTheFirstEndpointLacks`.
