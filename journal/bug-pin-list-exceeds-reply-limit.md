# `pin list` fails if its reply exceeds 16 MiB (open)

- **Found by:** a model-run reading of the manual's limits.
- **Symptom:** With 32,000 named pins of the longest names and owners, the reply has 17.8 MB, and `pin list` fails.
- **Cause:** The list is one reply. `pin release DATASET NAME` also fetches that dataset's whole list.
- **Not fixed:** Pagination needs a protocol change.
- **Test:** `test_service_limits.py::test_pins_that_exceed_one_reply_are_listed`, expected to fail. It copies pin records in
  etcd, because a first version with 36,000 real opens did not end within 80 s.
