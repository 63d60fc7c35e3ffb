# A replaced cluster resolved `latest` and denied what exists

- **Found by:** a model-run test.
- **Symptom:** After a takeover, the preview of a draft based on `latest` or a draft name read the replaced bytes. `delete`, `pin create` and `pin release` of
  the successor's version and pin gave `not_found`.
- **Cause:** Changes were exempt from the lease, because their acknowledgement follows a read of the source. But the start of a draft returns its base before
  any such read, and so does a refusal. A release looks its pin up by name, which was exempt too.
- **Fix:** A draft needs the lease to resolve `latest` or a draft name. So does the lookup of a named pin for its release, and `not_found` for a dataset, version, draft or named pin.
- **Cost:** Once a source outage has outlasted `source_lease`, those calls give `unavailable`. A draft on `latest` could previously begin then, and commit after the outage.
- **Test:** `SourceLeaseTest.IsolatedClusterResolvesNoBaseAndDeniesNothingAfterATakeover`.
