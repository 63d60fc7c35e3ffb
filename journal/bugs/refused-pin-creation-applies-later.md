# A refused creation of a named pin took effect later

- **Found by:** A model-run tester.
- **Symptom:** `pin create` gave `not_found`. Its duplicate, which a slow link had delayed by 6 s, then pinned the first published
  version for good.
- **Cause:** A creation named only the dataset's count of released pins, which a publish does not change.
- **Fix:** A client's first request has an impossible count, so it only asks. If the version disappears before the second request,
  the service increments the count before the client gets its refusal. No message changes.
- **Rejected:** Naming the highest version number, as a deletion does: frequent publishes would starve a creation on `latest`.
- **Cost:** One more round trip for each creation.
- **Test:** `RefusedPinCreationSparesALaterVersion` and `PinCreationThatFindsNoVersionOutdatesItsDuplicates` in
  `late_request_test.cc`.
