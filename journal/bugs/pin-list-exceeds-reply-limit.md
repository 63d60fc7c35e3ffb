# `pin list` failed if its reply exceeded 16 MiB

- **Found by:** a model-run reading of the manual's limits.
- **Symptom:** With 32,000 named pins of the longest names and owners, the reply has 17.8 MB, and `pin list` fails.
- **Cause:** The list is one reply. `pin release DATASET NAME` also fetches that dataset's whole list.
- **Fix:** Pages of 8,000 pins. A dataset's named pins are on one page, so their list stays linearizable. Grants are applied
  before the page is selected, because its cursor names a dataset.
- **Cost:** Each page scanned the catalog's pins again, until [its cursor became a catalog key](../design/pin-listing.md). Earlier clients still get one reply.
- **Test:** `test_service_limits.py::test_pins_that_exceed_one_reply_are_listed`. It copies pin records in
  etcd, because a first version with 36,000 real opens did not end within 80 s.
