# Ranges through `latest` kept deleted versions pinned in the gateway

- **Found by:** a model-run tester.
- **Symptom:** pyarrow polled an unchanged object of a dataset with `--keep 2`. After eight commits the gateway pinned all eight versions, and `gc`
  freed nothing.
- **Cause:** The comparison of an object in all versions found the deleted ones in the gateway's cache, and renewed their leases.
- **Fix:** It gives 412 first if the history has a deleted version, as the manual says and as a new gateway did.
- **Cost:** Such a client now gets that 412 from a gateway that has run since the first version, too.
- **Test:** `test_ranges_through_latest_do_not_keep_a_deleted_version_pinned`.
