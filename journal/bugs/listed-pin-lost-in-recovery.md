# `pin list` showed a pin that a recovery then dropped

- **Found by:** A model-run tester.
- **Symptom:** `pin create` failed with a retryable error in a source outage, and the list confirmed the pin. It was gone after
  the loss of etcd.
- **Cause:** The list included creations whose record was not yet in the source.
- **Fix:** A list, and a creation that conflicts, first write that record. If the source fails, a list omits a pending pin of the
  latest version, which can still take effect later, and otherwise gives a retryable error.
- **Rejected:** The first attempt always omitted pending pins. A chaos run then had no linearization: a pin on `latest` appeared
  on version 13 after version 14 was visible.
- **Cost:** In a source outage after a failed `pin create`, a list waits 2 s or fails.
- **Test:** `NamedPinIsListedOnlyOnceTheSourceHasItsRecord`, `ListHasEveryCreationThatHasChosenItsVersion` and
  `PendingPinOfAnEarlierVersionIsNeitherReportedNorDenied` in `pin_test.cc`.
